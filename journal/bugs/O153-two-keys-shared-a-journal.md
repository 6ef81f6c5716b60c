# O153: Two gateways shared a journal if their keys differed only after a dot

State: fixed

Found by: a reading of the operator's commands, and then a test.

**How it showed.** With the keys `venue.aspen` and `venue.birch` in one folder, both gateways wrote and removed files in `venue.journal`. After a crash, either could lack its last frames.

**Cause.** The journal's name replaced the key's suffix.

**Fix.** Only `.key` is replaced. Any other name has `-journal` added.

**Test.** `tests/test_commands.py::test_gateways_whose_keys_differ_only_after_a_dot_have_a_journal_each`.

**Cost.** **Format:** a key with another suffix, or none, gets a new journal. Its old folder must be removed by hand.
