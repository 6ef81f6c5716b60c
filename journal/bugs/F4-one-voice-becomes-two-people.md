# F4: One voice that went to and fro became two people

State: partly fixed

Found by: the review of 0b20f5c, in its part on the 1 dB promise.

**How it showed.** In twelve scripted turns at two places, one voice ends with two streams, no link and no doubt. Each is silent while the other has the voice. In a keynote, a presenter who walked had two streams for 44 s, and one missed 115 frames.

**Cause.** `Hypotheses.reunite` never joined two persons whose turns interleaved, and asked a likelihood ratio of e^8 for one who still had a seat. Under half of one person's pairs reach that.
Once all 16 hypotheses had two persons, no doubt was listed either.

**Fix.** Voiceprints of 1.5 s or more that match by e^5 are joined, unless the tracker has heard their two tracks at once for 2 s. In 10 rooms, 998 in 1,000 pairs of two people stayed under e^1; the made-up voices reach e^3.3.
And a voice that matches makes a doubt, whatever the hypotheses say. So a double that is not yet joined carries its microphone.
A first form waited for 3 s, and gave a voice with shorter turns a new stream in one turn of four. It also joined two people who sound alike, so a far seat or little speech needs e^8 again: [W70](W70-alike-voices-became-one-person.md).

**Open:** a voice that matches itself by under e^8 at a far place keeps two streams, which doubt each other. An attempt failed: a bar of e^5 there joined two people,
which is [W70](W70-alike-voices-became-one-person.md), as are twins. Three attempts at a better speaker net failed too: windows of 3 s, a last layer fitted on filtered sound, and one that flattens what groups of readers share.
In a replay of 21 rooms none gave fewer ghosts or unlinked streams ([the figures](../fixes.md#the-fifth-batch)). No other net's weights were found, so none was tried.
The whole net was then [trained on filtered and coded sound](../speaker-net.md), in a small run, and did no better.

**Test.** `tests/dsp/test_talkers.py::test_one_voice_that_goes_to_and_fro_is_not_split_into_two_people`, and the three after it.
The expected failure is `tests/dsp/test_talkers.py::test_one_voice_that_sounds_a_little_different_at_a_far_place_keeps_one_stream`.

**Cost.** Twins who never speak at once come to share a stream, and may be linked; in a script that happened from a match of e^3. People who only sound alike leak into each other's streams. [The paired rooms](../fixes.md#the-second-batch) have the figures.

**No rule can pass that test with today's embeddings.** It has the very inputs of `::test_two_alike_voices_that_take_turns_in_their_own_seats_keep_their_streams[2--9]`, and the opposite answer. Two streams for one person are the lesser wrong.
Asking only e^5 once both had said 10 s broke that other test, and changed none of 15 replayed rooms ([the figures](../replaced/unsure-streams.md#identity)). A better speaker net is what is left to try.
