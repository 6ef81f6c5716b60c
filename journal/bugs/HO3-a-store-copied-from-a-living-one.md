# HO3: A store that is copied from a living server's hides that one's loss

State: open

Found by: a tester of the fixes of orders and stores, on real processes

**How it showed.** Server 1 got a copy of server 0's store. Server 0 later lost its folder, and started without `--store`. A deletion exited with 0, and its store kept 480 frames. The reverse is HO2: a store that is restored from its own older backup is called forgotten, and needs `scrub --give-up-stores`.

**Cause.** A copy has the ids that UO6's fix added, and an older backup lacks them.

**Fix.** None has been tried. A server could replace its own id from time to time, so that only a shared store has the newest.

**Cost.** Not known.

**Test.** None yet.
