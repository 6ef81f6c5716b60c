# X55: A node that starts on a busy machine exits, and blames the sound's rate

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** With real processes, a whole venue restarted on two overloaded cores. Three of eight nodes exited with "the sound comes too fast or too slowly",
though it was live and at 16 kHz (P21). In two other starts all eight did. They joined when they were started again.

**Cause.** `LiveSound.settle` gave up if no two seconds agreed within the first nine. A node that has settled bears such doubt for a minute, as [the reference](../../docs/reference/options.md#a-nodes-sound) says.

**Fix.** It waits for that minute, and begins the clock again after each unsteady second ([Z1](Z1-a-drop-while-a-node-starts.md)). The overloaded venue was not started again.

**Test.** `tests/devices/test_live_sound.py::test_a_source_that_is_starved_while_its_node_starts_is_heard_once_it_keeps_up`

**Cost.** Sound that is really too slow, as at 8 kHz, is refused after a minute, and not after 9 s.
