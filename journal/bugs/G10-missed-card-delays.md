# G10: The survey misses some late cards, and fits the rest only roughly

State: open

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** Cards that are 34 to 79 ms late are taken for prompt. A delay that all cards share is never found. Where delays are found they are
wrong by about 7 ms, so a change of reference can make a stream jump.

**Cause.** Three seconds of sound cannot tell a card's delay from the sound's travel, and no sound shows a delay that all share.

**Fix.** Tried: (1) the latency that the card reports. By PortAudio's source, on ALSA that is the buffer's size less one period: how long samples
*may* wait, which the sample clock already leaves out by going by the quickest deliveries. It says nothing of the converter, and a pipe reports
nothing. To subtract it would misdate prompt cards, so it is not used; no real card was at hand. (2) Other tests for lateness, on 150 rooms. With
cards up to 45 ms late, today's finds 74 and raises no false alarm. Others found 75 or 76 with none, 99 with 2, and 118 with 5. So the limit stays. (3) Eight seconds of sound in place of three fit no better ([late-cards.md](../late-cards.md)).

(4) Listening for up to ten seconds while lateness was in doubt missed 2 of 133 late rooms, where three seconds miss 8. But it took prompt cards in halls for late ones, so it was undone: [N175](N175-prompt-cards-taken-for-late.md).

Since [N176](N176-a-plain-hall-is-taken-for-late-cards.md)'s fix, 12% of large rooms with cards up to 80 ms late are missed, where 7% were, and 55% with cards up to 45 ms late, where 44% were.

**No system can find them all.** *A shared delay:* in one history every card is prompt, and a word is spoken at noon. In the other every card is 30 ms late, reports nothing, and the word is spoken 30 ms before noon.
Every node gets the same samples at the same times, and nodes make no sound of their own. The right dates differ by 30 ms, where 10 are allowed.
*One card's delay:* while one talker has spoken, or two, a microphone can be moved 1.7 m further from both, along a hyperbola, with a card that is 5 ms prompter and more gain. Where echoes are weak its speech is the same, and its right dates
differ by 5 ms. Talkers at more places would narrow that, but only after frames have gone out, and each correction would make a stream jump. An attempt to fit again failed before it reached the mesh. In 15 rooms of a real day, 24 seconds of sound left errors of 6.4 ms, against 6.9 after three.
Of the pairs among a talker's four nearest nodes, 2.9% would still jump by more than the promise allows, against 7.6%. So it would not keep the promise, and every stream would jump or end for it once.
*What that does not prove.* The first argument needs nodes that only listen. A phone has a loudspeaker, and a chirp's round trip would bound its delay from above. That is not built.
The second covers errors of some milliseconds. A card that is 34 ms late would have to lie 12 m further off, so to miss it in a small room is a wrong estimate, which a better one could mend.
An operator who knows the delays gives them as `--card-delay-ms`, and then nothing is guessed. [clocks.md](../clocks.md) has what is left in ten rooms.

**Frames say so.** A survey is a guess even when it finds no delay, so every frame has `date_unproved` unless its reference's delay was given (`tests/phones/test_unproved.py`).

**Test.** The expected failures `tests/lab/test_sound.py::test_frames_of_late_sound_cards_say_when_they_were_captured[aspen-34]` and
`tests/node/test_card_survey.py::test_late_cards_are_found_closely_enough_for_a_stream_to_change_its_reference`

**Cost.** One option of `micmesh node`. It is the only remedy for a delay that all cards share.

**Splicing only at a measured lag was built, and failed** ([the figures](../replaced/unsure-streams.md#splices-at-a-measured-lag)). In six rooms it took jumps from 19 to 5, but wrong links from 0 to 8, and misses of 1 dB from 2 to 95.
