# TL6: Live captions lose words when the only captioner's recogniser fails

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** A room had one captioner, and no reader yet. Its recogniser was killed at the end of a phrase of 8.5 s. A later reader got that line without its first words (2 of 2). When it was frozen instead, two whole lines were missing (1 of 1).
With no fault the line was whole. The transcript got the missing words after the close.

**Cause.** `Captioner.receive` (`proxy/captions/captioners.py`) shuns the captioner for 30 s, even if nothing else will caption the room. A hang takes 15 s more to notice. The next recogniser goes back only `BACK_S`, which is 40 s from when it has loaded.

**Fix.** A captioner is shunned for 5 s, and for 30 s only if it has failed in the last five minutes too.

**Test.** `tests/proxy/test_lone_captioner.py`.

**Rerun.** The tester's script was not run again.
