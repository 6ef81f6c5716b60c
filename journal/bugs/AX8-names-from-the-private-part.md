# AX8: A feed named somebody who spoke only in private

State: fixed

Found by: a tester of access

**How it showed.** A meeting was made public. The screen's and the poster's feeds had the name, with no line.

**Cause.** A feed sent all of the meeting's names.

**Fix.** If the meeting's beginning is hidden from a feed's readers, it names only the streams of the lines and drafts that they get.

**Test.** `tests/proxy/test_who_sees_a_meeting.py`.

**Cost.** In such a meeting, a page that kept lines through a restart of the proxy has no name for those whose talker has said nothing in the last
hour.
