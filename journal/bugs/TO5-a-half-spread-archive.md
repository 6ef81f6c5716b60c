# TO5: `host --hosts` gave sound to a machine that it did not remember

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** The third machine never came, and the first was started again without `--hosts`. No deletion reached the second's copy. A further machine could also take the first place, and start an empty archive.

**Cause.** The hosts were noted only after the copying.

**Fix.** Nothing is copied until all three answer, and the hosts are noted first. A machine with a second or third copy is refused the first place.

**Cost.** Once copying has begun, the room waits for all three machines.

**Test.** `tests/archive/test_stranded_copies.py::test_no_sound_goes_to_another_machine_until_the_hosts_are_remembered`
