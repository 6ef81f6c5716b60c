# WK58: The figures said that a real day broke no other promise

State: fixed

Found by: a reader of the promises, at 7da82d50.

**How it showed.** The known issues said of the same day that one room in four had a ghost or an unlinked talker.

**Cause.** The checker reports those as figures, and not as breaches.

**Fix.** [The figures](../../docs/figures.md#a-real-day) give the ghosts and the wrong links beside the misses. The faults themselves are [F4](F4-one-voice-becomes-two-people.md), [X5](X5-too-many-streams-in-an-echoing-room.md) and [H2](H2-A12-a-link-was-never-told.md), and stay open.

**Test.** None: it was a sentence.
