# G2: After a card dropped samples, 1.6 s of sound were given as another moment's

State: partly fixed

Found by: the review of 0b20f5c, in its part on time.

**How it showed.** One card dropped 24 ms: 25 frames were misdated, and two streams jumped. After a pause of 3 s, 1.5 s of sound were numbered 3 s
early.

**Cause.** `SampleClock` waits 1.5 s before it declares a slip, and the samples were handed on meanwhile. PortAudio's overflow flag was thrown away.

**Fix.** Samples that come later than this source's usually do are held. They catch up, or a slip drops them. After the flag, the quickest delivery in
40 ms gives the new numbering. In that room no frame is now misdated. A first form held whatever was 3 ms late. Then a machine that was
merely busy lost 1.5 s at each slip, on all its nodes at once, so the limit is now 10 ms, which `captured_at` allows. **Open:** a drop that is smaller than
that, or than the source's usual unevenness, cannot be told from lateness unless the card flags it. Its sound is misdated by that much for 1.5 s, and a stream may jump.
**No node can do better.** In one history a pipe drops 8 ms. In the other it drops nothing, and a busy machine holds every piece up by 8 ms for a second. The same pieces come at the same times
(`tests/devices/test_live_sound.py::test_a_drop_of_one_piece_cannot_be_told_in_time_from_a_machine_that_is_busy_for_a_second`), and their true moments differ by 8 ms. Either date is wrong in one history, and to wait withholds the second's frames past 250 ms.
A drop while a node starts is [Z1](Z1-a-drop-while-a-node-starts.md).

**Test.** `tests/devices/test_live_sound.py::test_after_a_card_drops_samples_no_sound_is_given_as_another_moments`, the three after it,
`::test_a_source_that_a_busy_machine_holds_up_by_a_few_milliseconds_loses_no_sound`, and the expected failure `::test_after_a_pipe_drops_one_piece_no_sound_is_given_as_another_moments`

**Cost.** A piece that is held up waits for the next prompt one, usually 8 ms. A source that is over 10 ms late for 1.5 s loses that sound. If every pipe of a room drops samples at once, 1.8 s are `lost` and not
misdated; with the flag, two frames a stream. The real PortAudio raises the flag on a simulated card that overruns (`tests/devices/test_cards.py`).
