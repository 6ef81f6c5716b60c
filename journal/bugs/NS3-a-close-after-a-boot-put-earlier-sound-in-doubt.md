# NS3: A close just after a boot put earlier sound in doubt

State: fixed

Found by: a tester of faults, with power cuts on real processes

**How it showed.** The power failed in a meeting, and a client repeated its close until that was taken. The last 0.2 to 1.1 s before the cut were then withheld, with up to 33 saved frames, and the export was refused. That was so in 4 of 5 runs.

**Cause.** A stop's floor is a reading of the old gateway's clock, plus that reading's age. The crash lost up to 2 s of the age, and the time without power is not counted. So a close in the first seconds after the boot had its floor before the last frames.

**Fix.** In a meeting, each write of the proxy also notes how far the room's clock has come, with its machine's boot id and steady clock. At its next start the proxy adds the time that has surely passed: all of it on the same boot, and 5 s after a reboot. No order that it gives has a lower floor.
[The options](../stops.md#a-close-just-after-a-boot) say why the whole uptime is not added.

**Cost.** One more sync every 2 s for each room that listens. If the proxy died more than 3 s before its gateway and then both lost power, the sound of that time can still be put in doubt.

**Test.** `tests/life/test_restarts_and_full_disks.py::test_a_close_just_after_a_boot_puts_no_earlier_sound_in_doubt`, and with real power cuts `tests/field/test_power_and_full_disks.py`
