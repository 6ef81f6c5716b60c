# N501: On a narrow link, a new gateway's survey crowds out saving

State: open

Found by: a tester of N470's fix, with real processes

**How it showed.** With 1.5 Mbit/s each way to each server and three talkers, `saved` took over 40 s after a gateway's restart, and in one run 71 s. Nothing was lost, and the alarm was true. At 2 Mbit/s all was saved within 20 s.

**Cause.** By reading: a new term's survey reads every copy of the last 20 pages at the link's full rate, and the answers to writes queue behind it.

**Fix.** None has been tried. A fix is left to try: pace the survey while saving is behind. Part of a rescue waits for the survey, and would then wait longer.

**Test.** The expected failure is `tests/archive/test_narrow_links.py::test_a_survey_leaves_half_of_a_narrow_link_to_saving`.

**Cost.** None so far.
