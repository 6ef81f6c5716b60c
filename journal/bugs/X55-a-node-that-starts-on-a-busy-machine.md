# X55: A node that starts on a busy machine exits, and blames the sound's rate

State: open

**How it showed.** With real processes, a whole venue restarted on two overloaded cores. Three of eight nodes exited with "the sound comes too fast or too slowly",
though it was live and at 16 kHz (P21). In two other starts all eight did. They joined when they were started again.

**Cause.** `LiveSound.settle` gives up if no two seconds agree within `_MOST_SETTLING_S`. A node that has settled bears such doubt for a minute, as operating.md says.

**Fix.** Only waiting for 60 s was tried, and is not enough: the clock keeps the rate that it learned meanwhile, and gives 1 s of the next 30.
Left to try: wait for that minute, and begin the clock again after each unsteady second.

**Test.** `tests/devices/test_live_sound.py::test_a_source_that_is_starved_while_its_node_starts_is_heard_once_it_keeps_up`, an expected failure.

**Cost.** None.
