# KN17: Sound is gone if the archive is away and nearly every disk is lost

State: closed

Found by: [the independent check of the promises](../promise-checks.md), with seed 930001.

**How it showed.** The archive was away, and the gateway and nearly all nodes lost their disks. 16 s were in no stream.

**Why no fix is possible.** No copy was left anywhere, and none of it had been called saved. It was not played again.
