# FO3: A second erasure destroys a stream that a person has kept

State: fixed

Found by: a tester of the change to who may take an order

**How it showed.** On real processes, a talker had a stream on each side of a mute. The first was erased by name, and `settle` kept the second.
The preview of another erasure said "0 s of speech", with no warning. That erasure named no stream, and destroyed all of the kept one (P119, P120).
It showed in two runs of two, and not while the stream was still in doubt. An erasure before the mute has the same effect on a later one.

**Cause.** `talkers_of`, in `orders/talkers.py`, clears `is_guessed` once a talker has been erased, and `Room.erase` then names every stream that is not in doubt.
The preview, `_erasure` in `proxy/meetings/archivist_api.py`, counts only from the last erasure.

**Fix.** `is_guessed` depends on the runs alone, and the preview for such a talker counts the whole meeting.

**Test.** `tests/proxy/test_second_erasures.py`.
