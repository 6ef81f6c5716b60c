# R13: Captions of a missed mute were shown while the archive was away

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** On virtual time, the recogniser had heard a mute live, in the moment before the order was answered. Its
line was sent afterwards, and to every later reader.

**Cause.** Captions were withdrawn only for the archive's tombstones, which need the archive, and come seconds later even
with it.

**Fix.** The proxy hides every caption that overlaps a pause that a gateway may have missed.

**Test.** `tests/proxy/test_pauses.py::test_no_caption_of_a_missed_mute_is_shown_while_the_archive_is_away`.

**Cost.** A line that runs on into such a mute goes whole, as it did once the tombstone came.
