# N46: A restored folder gave an erased talker their name and a withheld stream back

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** A talker's named stream was erased, and another of theirs was in doubt. After a restore, an export had 446 frames of that one under their name. A deleted meeting was listed again, with its title and talkers.

**Cause.** Doubts and a talker's erasure were only in the meeting's file. The register had the deletion, but the proxy used it only to look for sound.

**Fix.** A meeting's entry in the register names the last 32 streams that are erased or suspected. A folder that lacks such an order drops the name, and puts what is left of the streams in doubt. A meeting that the register has as deleted is deleted in the folder too.
Its test also showed that a proxy which restarted just after a verdict to keep never released that sound. It now does so at each start.

**Test.** `tests/proxy/test_destroying.py::test_a_restore_gives_an_erased_talker_neither_their_name_nor_the_stream_that_was_in_doubt`, and the test after it

**Cost.** **Format:** an entry has the new field `erased`. A verdict to keep a stream must be given again after a restore from before the erasure.
