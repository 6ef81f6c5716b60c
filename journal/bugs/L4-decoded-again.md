# L4: A rescued frame that was decoded again could fail a whole export

State: fixed

Found by: the review of 0b20f5c, as a lead from its part on saving.

**How it showed.** With other rounding, 29 of 556 frames came out with other samples under their old digest, and one such
frame made an export fail.

**Cause.** Keepers hold coded audio, and the digest is of the samples. In single precision, rounding errors decide about one
sample in twenty frames.

**Fix.** Gateways decode in double precision, where the errors are some hundred million times smaller. A record that does not
fit its digest so is tried in single precision, as earlier releases decoded. Of two stored copies, readers take the one that
fits. An export leaves out and names a frame that still does not, and exits with 1. No other processor was at hand: the test
uses another algorithm.

**Test.** `tests/gateway/test_versions.py`,
`tests/archive/test_union.py::test_of_two_decodings_of_a_frame_the_one_that_fits_its_digest_is_read`,
`tests/archive/test_archivist.py::test_a_changed_frame_fails_verification_and_is_not_exported`

**Cost.** A wider transform and one more hash for each frame at the gateway. Not measured.
