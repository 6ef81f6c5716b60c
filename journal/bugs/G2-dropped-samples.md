# G2: After a card dropped samples, 1.6 s of sound were given as another moment's

State: fixed

**How it showed.** One card dropped 24 ms: 25 frames were misdated, and two streams jumped. After a pause of 3 s, 1.5 s of sound were numbered 3 s
early.

**Cause.** `SampleClock` waits 1.5 s before it declares a slip, and the samples were handed on meanwhile. PortAudio's overflow flag was thrown away.

**Fix.** Samples that come later than this source's usually do are held. They catch up, or a slip drops them. After the flag, the quickest delivery in
40 ms gives the new numbering. In that room no frame is now misdated. A drop that is smaller than 3 ms, or than the source's usual unevenness, cannot
be told from lateness until the slip; nor can one in the 4 s before a node joins.

**Test.** `tests/devices/test_live_sound.py::test_after_a_card_drops_samples_no_sound_is_given_as_another_moments`, and the three after it

**Cost.** A piece that is held up waits for the next prompt one, usually 8 ms. If every pipe of a room drops samples at once, 1.8 s are `lost` and not
misdated; with the flag, two frames a stream. The flag has met only a stand-in for PortAudio.
