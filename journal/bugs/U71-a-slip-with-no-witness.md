# U71: A suspected slip with no witness raised an error

State: fixed

Found by: 80 rooms on virtual time, each with three sound devices and one that jumps, stalls, changes its rate and sends noise.

**How it showed.** In three of them `Bridge.hear` raised a `ValueError`.

**Cause.** If the likeliest slip is at the end of the range that is searched, no neighbour need have heard that far yet. The glimpse was then matched against nothing.

**Fix.** Such a glimpse is not weighed.

**Test.** `tests/phones/test_found.py::test_a_suspected_slip_that_no_witness_has_heard_yet_is_left_unjudged`.

**Cost.** None: only calls that raised are changed.
