# N501: On a narrow link, a new gateway's survey crowds out saving

State: fixed

Found by: a tester of N470's fix, with real processes

**How it showed.** With 1.5 Mbit/s each way to each server and three talkers, `saved` took over 40 s after a gateway's restart, and in one run 71 s. Nothing was lost, and the alarm was true. At 2 Mbit/s all was saved within 20 s.

**Cause.** By reading: a new term's survey reads every copy of the last 20 pages at the link's full rate, and the answers to writes queue behind it.

**Fix.** After a step of the survey that took over 0.1 s, the gateway rests for as long again. On a modelled link of 1.5 Mbit/s, saving then has half of the time. It was not measured again with real processes.

**Test.** `tests/archive/test_narrow_links.py::test_a_survey_leaves_half_of_a_narrow_link_to_saving`.

**Cost.** On such a link the survey takes twice as long, and part of a rescue waits for it.
