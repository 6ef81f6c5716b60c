# N282: What was said after a missed close was served, if the folder was restored from before that close

State: fixed

Found by: a tester of N163's fix, with real processes.

**How it showed.** A meeting was closed while its gateway was away, and the folder was restored from a backup made in that meeting. The 325 frames from after the close were saved and served, and outlived the meeting's deletion.

**Cause.** A restored proxy assumed that the one which gave the later orders had seen to their stop. It stopped the room anew from the present, so the gateway fetched the time in between.

**Fix.** The register has the time of a stop that a gateway may have missed. A folder that lacks that order withholds the sound from then to the next opening, or to the present, and a person decides.

**Test.** `tests/proxy/test_forgotten_meetings.py::test_sound_from_after_a_missed_stop_that_only_the_register_has_is_withheld`.

**Cost.** **Format:** an entry has the new field `missed_from`. That sound stays on the disks until the doubt is settled.
