# OR9: In a split, an earlier title or name replaced a later one

State: fixed

Found by: a tester of the change to who may take an order, as a lead

**How it showed.** On virtual time, one proxy had only the gateways and the other only the archive. Two changes at the first outvoted a later one at the second, though all were confirmed.

**Cause.** Such a change needs only one holder, and its version counted changes.

**Fix.** A person's change takes its version from the date, as one that hides already did. It still outbids all that its proxy knows, so the dates decide only between changes that cross.

**Test.** `tests/life/test_told_again.py::test_of_the_titles_and_names_that_are_given_on_two_sides_of_a_cut_the_last_stands`.
