# I7: After a split, an export hopped between two microphones

State: fixed

Found by: the review of 0b20f5c, in its part on a deployed venue.

**How it showed.** Each talker's file changed between the two gateways' streams about 135 times in 30 s. With a plain link, it had both added together.

**Cause.** The stitcher took the first frame of each moment, and knew only takeovers.

**Fix.** It knows which moments of a plan id it has given, whatever the link. `Forks` holds the earlier gateway's frames back, so that they
only fill in. Every reader uses both.
At first `Forks` waited for a successor that had died: it kept a talker's last 20 s until the room closed, or gave all that followed 20 s late. It now lets go
at a later gateway's `end`, and once the successor is 20 s behind. And the earlier gateway's sound now fills in where the successor's frames are `lost`.
Any talker's frames now show that the successor is 20 s behind, since a talker who had left sent none, and their last words still waited if nobody ended the successor's stream.

**Test.** `tests/archive/test_export_files.py::test_an_export_neither_hops_between_two_gateways_that_both_went_on_nor_adds_them`

**Cost.** Up to 20 s of one talker's frames in memory. The later gateway is preferred even if its microphones were worse.
