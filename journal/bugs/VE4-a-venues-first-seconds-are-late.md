# VE4: When all rooms open at once, their first seconds are late

State: partly fixed

Found by: a run of the whole venue

**How it showed.** With no fault, 37% of the frames from 5 to 10 s were late, and 15% from 20 to 25 s. The first six seconds were also the worst of every run of 17 rooms.

**Cause.** A new stream's live frames wait behind its first words, which a starved gateway took 0.4 to 1.5 s to pass through its lease. The rooms' first work also fills the machine, so most are starved just then.
Outside the lab, a new head also read its nets from the disk.

**Fix.** First words go to the keepers at once, and a starved gateway steps often until they are out. The survey's news is signed once. A node loads its nets at boot.
[opening-streams.md](../opening-streams.md) has each change's gain. The first 10 s of 17 rooms are now about 4% late, on a machine where they were 6%.

**What is left.** From 2 to 4 s the machine is still full, and 11 to 37% of those seconds' frames are late. That is a figure of real processes, and no test asserts on wall-clock speed.

**Test.** `test_a_stream_of_a_starved_room_is_soon_past_its_first_words` in `tests/gateway/test_opening.py`, `tests/node/test_nets.py`, and `test_nodes_that_are_slow_to_read_their_delays_get_the_same_message_again` in `tests/node/test_card_survey.py`.

**Cost.** About 20 more steps of a starved gateway for each new stream. A node takes 13 MB more, and joins 0.2 s later on a fast core.
