# D13: An `audio` token heard past meetings once the proxy had lost its folder

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** With no meeting on record, a token got all history since it was issued. With a backup whose meeting was open, it got every later meeting while the archive was away.

**Cause.** The latest meeting's opening bounds such a token. With no meeting the bound was 0, and an old folder was believed until the register had been read.

**Fix.** The bound is the present if there is no meeting, or if the latest closed over an hour ago. The latest meeting is sought in the archive's register too.
Until that has been read, or a gateway that has led all along vouches for the folder, the token gets sound from before the proxy's start only of talkers whom the folder knows.
Other clients are no longer held for the archive.

**Test.** `tests/proxy/test_access.py::test_an_audio_token_gets_no_past_meeting_that_the_proxys_folder_lacks`, and the three tests of `audio` tokens and backups in `tests/proxy/test_restoring.py`.

**Cost.** A listener has an hour after the close to catch up. If proxy and gateway restart with the archive away, such a token waits up to 3 s, and misses what a new talker
said before the proxy was back. That stream then begins with a `seq` above 0. The proxy sends the gateway one more header.
