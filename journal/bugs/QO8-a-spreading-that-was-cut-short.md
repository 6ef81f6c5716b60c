# QO8: `host --hosts`, killed as it removed its spare copies, did not start again

State: fixed

Found by: a tester of the operator's tools.

**How it showed.** The next start said that it was waiting for the other machines, and then nothing, for the 120 s that it was watched.

**Cause.** It took a half-removed folder for a server's. That store had lost its id, so it was away for good, and the error was not shown.

**Fix.** Both spares are renamed before either is removed. A renamed one shows that the copying was done, so the next start only finishes the removal. After 30 s, a wait says what it is for.

**Test.** `tests/archive/test_honest_commands.py::test_a_spreading_that_is_cut_short_as_it_removes_its_spares_does_not_copy_again`.
