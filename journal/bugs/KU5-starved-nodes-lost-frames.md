# KU5: Starved nodes lost 32 frames in a rolling upgrade

State: open

Found by: its developer

**How it showed.** In one rolling upgrade on a starved machine, 32 frames were lost. Starved phones have also had jumps, and frames that did not match their sound.

**Cause.** Not traced. [SV2](SV2-a-starved-bridge-dropped-its-queue.md) was one cause for phones, and is fixed.

**Left to try.** Repeat `benchmarks.rolling_upgrade` on too few cores, and keep the nodes' logs.

**Test.** None. Nothing is known that brings it about every time.
