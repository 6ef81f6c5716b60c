# PR3: A new twin passed over `saved` events of a client that resumed with `from=` alone

State: fixed

Found by: [the independent check of the promises](../promises-0.5.md), with seed 751001.

**How it showed.** A client left while it lacked eight `saved` of each of two streams. The standby then became the twin, and took over. The client resumed 4.9 s later, and was sent `saved` only from its next frame on. It got the others at a later resume. No frame was missed.

**Cause.** For 5 s after a takeover a twin serves the leader's streams as its own. For its own streams a gateway works out from memory which `saved` such a client has had. A mirror that began after the client left
counts all that was saved before its beginning as had, and the client's position is then final, so the archive is never asked. A client that gives `saved=`, as the Python client does, is not affected.

**Tried.** Marking the mirror as trimmed up to its beginning is not enough to pass the test.

**Fix.** Until the mirror has had a `saved` of a stream, it counts as had only those of frames from over five minutes before the client left, as the archive would (`MirroredRecent.saved_by`).
The same goes for a leader's stream that ended before the mirror began, which the first form of the fix left out.
The client is then served as if it had given that as `saved=`: the rest come from the archive, and no frame from memory waits for them.

**Tests.** In `tests/gateway/test_found_by_the_promise_check.py`, `test_a_client_that_left_before_the_mirror_began_gets_every_saved_from_the_twin`, and the next two: one client left later, but before the mirror's first `saved`, and one had a stream that had ended.

**Cost.** Such a client gets up to five minutes of `saved` again, as it does after a takeover with no twin.

**Not tried.** By reading, two cases may be left: a `saved` that the old leader had held back for keepers, and a client that gives `epoch=` and no `saved=` to a twin with no mirrored stream.
