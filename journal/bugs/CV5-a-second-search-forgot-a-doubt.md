# CV5: A second search for an erased talker forgot the first one's doubt, and served their speech

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), once [fewer calls to full servers](../full-servers.md) had shifted one of them

**How it showed.** Both sides of a split room had recorded a talker while all three archive servers were full. The talker was erased before either side's frames were stored. In the end the other side's
24 frames of that moment were on every disk, and no order hid them.

**Cause.** The first search found no frame of the talker's stream. So it erased that stream, and put all from its start in doubt, but only in the places that the archive then had. When the other side's sound came,
a second search looked at those new places. The stream was erased by then, so it no longer counted as unheard, and there was no speech of it to go by. The places were released.

**Fix.** A stream that this order's earlier search erased and doubted, with no speech found in it, still counts as unheard. What comes later is withheld until a person decides.

**Cost.** In that case a person has more to settle.

**Test.** `tests/proxy/test_stranded_sound.py::test_a_second_search_keeps_the_doubt_about_a_talker_of_whom_the_first_found_no_frame`, which serves that sound without the fix.
`tests/life/test_life.py::test_a_story_with_two_proxies_a_standby_and_splits_keeps_every_promise[11]` meets it by its seed.
