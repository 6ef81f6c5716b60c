# T12: A client with `epoch=` missed a plan that was stored as the archive went away

State: fixed

Found by: [an attack on the fixes](../attacks.md#resuming-stitching-and-exports) of resuming, stitching and exports.

**How it showed.** In room 831 of the stubbed audit, a gateway stored a plan, never had the archive's answer, went on for 7 s, and died. A client that named its epoch never got that `groups`.

**Cause.** The archive's last summary had the client's epoch, so the next gateway looked for plans only from when the client had left. But that summary was older than the outage.

**Fix.** It looks from the last frame that the summary has.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_client_that_names_its_epoch_gets_a_plan_that_was_stored_just_as_the_archive_went_away`

**Cost.** A resume that needs the archive for its plans may read one more page. If the client left during an outage, it reads from the start of that before it goes live. Neither was measured.
