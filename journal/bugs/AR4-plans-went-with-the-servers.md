# AR4: Plans and links did not outlast three wiped servers and a dead leader

State: fixed

Found by: a tester of saving

**How it showed.** The keepers gave every frame again, but history lacked six plans.

**Cause.** Keepers hold only frames. Only the leader's memory had the plans and the links by voice.

**Fix.** The leader and its standby keep those of the last five minutes, on their disks too. Each survey stores again the ones that the archive lacks. Readers drop an exact copy of a plan. Replacing the servers one at a time had never lost any.

**Cost.** A small synced write after each change of plan. They are still lost if every gateway's disk goes too.

**Test.** `tests/archive/test_kept_plans.py`, `tests/stored/test_procedures.py::test_each_server_is_replaced_in_turn`
