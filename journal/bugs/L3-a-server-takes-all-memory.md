# L3: One flipped bit made an archive server take all memory

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on saving.

**How it showed.** NATS 2.15.1 took 25 GB in 98 s as it started.

**Cause.** A high bit of one record's sequence number was wrong. NATS then seems to note every number between as deleted.

**Fix.** `archive-server` looks at its server's memory five times a second, ends it beyond `--memory-mb`, says what to do,
and exits with 1. It empties no folder by itself. The fault in NATS remains, and only Linux tells the memory.

**Test.** `tests/archive/test_supervisor.py::test_a_server_that_one_flipped_bit_makes_take_all_memory_is_ended_and_says_why`

**Cost.** A sound server that needs over a quarter of its machine's memory must be given the option.
