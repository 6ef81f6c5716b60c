# SP1: A newcomer's short remark was in no stream

State: fixed

Found by: a tester of speech, who played scripted remarks into a real venue.

**How it showed.** In a roll call, seven answers of 0.7 s were in no output, and the export called itself whole. The same befell a talker who had been forgotten after 15 silent minutes.
Two other testers saw a meeting's first 0.6 to 5 s in no stream. Their rigs were not run again; a remark 0.3 s after an opening showed the same loss.

**Cause.** Sound was kept only once its track had a stream, and that takes about a second of filtered speech. After a close the tracker also waits 5 s for the last meeting's streams to end, and finds nobody meanwhile.

**Fix.** [Speech that no stream has carried is owed](../owed-speech.md), and is fetched into a nameless stream. [SP5](SP5-a-remark-that-no-tracker-hears.md) is what remains.

**Test.** `tests/gateway/test_remarks.py::test_every_remark_of_a_meeting_is_in_the_export_and_nothing_private_is_kept`. The find's script lost 0 of 7 votes with each of the seeds 1, 11 and 51. Its control was not run again.

**Cost.** See [the decision](../owed-speech.md#what-it-costs).
