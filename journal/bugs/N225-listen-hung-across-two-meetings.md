# N225: With an `audio` token, `listen` and captions hung if the next meeting opened in a gateway's outage

State: fixed

Found by: a tester of the clients.

**How it showed.** With real processes, `micmesh listen` never exited, and `captions --vtt` wrote no further cue. That breaks P57.

**Cause.** The stitcher waited for frames that the token may not have, and for which no `gap` stood.

**Fix.** [O154](O154-a-tokens-limit-left-a-hole.md) sends that gap. `listen` then exited with 0, though it lacked 6 s; now it says so, and exits with an error.

**Test.** `tests/client/test_programs.py::test_listen_stops_and_says_so_if_the_last_sound_after_a_takeover_is_older_than_its_token_allows`.

**Cost.** None.
