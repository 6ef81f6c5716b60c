# BT3: One spoilt file of a series made seven microphones of four

State: fixed

Found by: a tester of [CN2](CN2-a-files-channels-were-taken-to-be-in-step.md)'s fix, which had caused it. No release has it.

**How it showed.** A recorder made two files of four channels. An input was late or slipped in one of them, or the other was too short to check. Three channels of the second file then counted as new microphones.
The three talkers still came out as three files, but what had been learned of those microphones was lost, and the room no longer counted as a small one.

**Cause.** A microphone was known by its device, and a channel that is out of step becomes a device of its own.

**Fix.** Files are matched to recorders whole, as before. A microphone is a recorder's channel, and a device is one of its clocks.

**Test.** `tests/offline/test_spoilt_time.py::test_a_recorders_microphones_stay_the_same_though_only_one_of_its_files_has_a_late_input`.

**Cost.** None.
