# UP1: A refilled server got no transcripts

State: fixed

Found by: a tester of upgrades, backups and upkeep, with real processes.

**How it showed.** The servers were wiped one at a time, each once `verify` had exited with 0. Every correction was then lost, and a line that staff had taken out was back.

**Cause.** Texts were copied only when somebody read them, or in a `scrub`. Neither the gateway's survey nor `verify` compared them.

**Fix.** Each server [catalogues its texts](../catalogued-texts.md). The survey compares the catalogues, and copies what a server lacks before it calls that server sure. `verify` fails on any text that a server lacks, and so does the check before `host --hosts` removes its spare copies.

**Cost.** A server whose store is away is not sure until it has its texts.

**Test.** `tests/archive/test_kept_corrections.py::test_a_gateway_gives_a_wiped_server_its_texts_before_it_calls_it_sure`,
`tests/stored/test_procedures.py::test_each_server_is_replaced_in_turn`
