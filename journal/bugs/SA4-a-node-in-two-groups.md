# SA4: A fallback named another group's node under that group's epoch

State: fixed

Found by: a tester of saving, with real processes.

**How it showed.** With one group cut off three times for 2 s, 39 degraded frames had a node in `nodes` that their epoch gave to the other talker. With no fault, one did.

**Cause.** A fallback kept its stream's last epoch, whichever microphone it took. All the checkers skipped degraded frames.

**Fix.** One rule chooses every frame's epoch (`gateway/frame_epochs.py`): that of a plan which gives the frame's nodes to its stream. If there is none, the gateway lends the stream that node under a new epoch, which no other stream has.
Five seconds after its last such frame the plans get new epochs, and the stream rejoins them. The checkers now hold degraded frames to one group a node too.

The other way was to leave `nodes` empty, and name that node in `borrowed`. It says more plainly that the node still serves its own group meanwhile.
But every frame that is not `lost` is promised to have its reference among its nodes, and programs may take a frame with no nodes for a lost one. Four checkers would have had to give that up, for all the streams of the past.

**Cost.** No `groups` event describes the epoch of a loan. Each spell of loans costs one more `groups`.

**Test.** `tests/gateway/test_frame_epochs.py`, and every story of the explorer.
