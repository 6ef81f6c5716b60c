# KN27: A node that has just booted can lead with an old epoch

State: fixed

Found by: [the independent check of the promises](../promise-checks.md), with seeds 910001 and 960101.

**How it showed.** Three times, a rebooted node coordinated for a moment with a lower epoch than a neighbour had. No client's epoch fell, since a gateway follows no such plan.

**Cause.** By reading: it stands after 1 s, and a starved neighbour may take longer to remind it of the last plan. The test pauses the neighbour instead.

**Fix.** A node with no plan stands only once most of the roster has said that it has booted too, which a node's first requests for the time now do. If the gateway says that there was a plan, all must have.
Nodes that stay silent for 4 s are taken to be off.

Two attempts failed. Taking the gateway's plan made a room that had rebooted inherit streams of which it had no sound. Counting sketches that name no coordinator had to wait for room time, and so delayed every start.

**Cost.** A room that boots with most nodes off, or reboots beside a living gateway with any node off, finds talkers up to 3 s later. One more field in `TimeRequest`, which older stations ignore.

**Test.** `tests/node/test_booted_leaders.py`.
