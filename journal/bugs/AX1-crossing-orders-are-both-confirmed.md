# AX1: Two orders that cross at two proxies are both confirmed

State: open

Also: AX6, AX7

Found by: a tester of access, on real processes

**How it showed.** Each of these needs two proxies, and two requests at the same moment. With one proxy, none showed.

- **Two openings (AX1)** both got 201 and `confirmed`, in 11 of 21 tries. Of seven that were followed, in three the private meeting was closed, and the screen showed its talk, under the other's retention. In two the meeting that was left was muted, and in one both were closed.
- **A merge into a named talker, and that talker's erasure (AX6)** both got 200, 3 times of 3. The merged talker was left with the erased name, and all their speech was served, with no doubt.
- **Two corrections with `was` (AX7)** both got 200, for 13 lines of 13. In eight, a line that had been taken out was still served. Of two new codes, one never worked.

**Cause.** From reading. Each proxy reads, decides and writes, with no arbiter, and answers for its own write. `Room.merge` copies the name to the other plan, so `search.suspect` skips it as named. `Library.correct` compares `was` with its own reading.

**Left to try.** The leader takes one opening, and refuses the other. Elsewhere: write, read again, and answer 409 or `stands` if a crossing fact has turned up, as [a verdict](AX4-an-erase-after-a-confirmed-keep.md) now does. An erased name goes wherever a merge has copied it.

**Test.** Three expected failures: `tests/proxy/test_open_bugs_of_orders.py::test_of_two_openings_that_cross_at_most_one_is_confirmed`, `tests/proxy/test_open_bugs_of_orders.py::test_a_merge_that_crosses_an_erasure_does_not_keep_the_erased_name` and `tests/proxy/test_open_bugs_of_pages.py::test_of_two_corrections_that_cross_one_is_refused`.
