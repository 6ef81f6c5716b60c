# N402: An old takeover's link came after its stream's frames

State: fixed

Found by: a tester of the core, with real processes.

**How it showed.** A gateway was off for 16 s, and the room then made 290 more links. Readers of history got 1,240 frames before their links, and `Client.frames` gave the talkers new ids. That breaks P46 and P54.

**Cause.** A link is filed by its publication, and frames by their capture. [C4](C4-frames-before-their-link.md)'s fix looks among the room's last 256 links only.

**Fix.** A page that has a stream's first frame also gets its takeover, from the page in which that frame was published. So it does those of successors with no frames before it. Older archives are read so too.

**Test.** `tests/gateway/test_saying_what_one_has.py::test_a_takeover_that_is_older_than_the_rooms_last_links_still_comes_before_its_streams_frames`.

**Cost.** Up to three more listings for a page in which a stream begins that was published in a later one.
