# O150: `archive verify` of a span exited with 0 though a server was silent or empty

State: fixed

Found by: a reading of the operator's commands, and then a test.

**How it showed.** With `--start` or `--stop`, a server that was off or wiped was not named, and the exit status was 0. That breaks P78.

**Cause.** Only a whole room's copies were compared.

**Fix.** The copies of the span's pages are compared too.

**Test.** `tests/archive/test_honest_commands.py::test_verifying_a_span_compares_the_servers_copies_of_it`, and a case of `test_no_command_passes_a_server_that_it_could_not_reach`.

**Cost.** Verifying a span reads it four times, and not once.
