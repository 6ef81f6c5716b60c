# O90: A `caution` that was no number raised TypeError

State: fixed

Found by: a tester of the library.

**How it showed.** `micmesh.separate(..., caution="1")` raised TypeError, though bad input is promised a ValueError.

**Cause.** The value was compared with 0 before its type was checked.

**Fix.** Anything but one real number is refused with a ValueError.

**Test.** `tests/offline/test_library.py::test_bad_input_gets_a_clear_answer`

**Cost.** None.
