# D13: An `audio` token heard past meetings once the proxy had lost its folder

State: partly fixed

**How it showed.** With no meeting on record, a token got all history since it was issued.

**Cause.** The latest meeting's opening bounds such a token, and with no meeting the bound was 0.

**Fix.** The bound is the present if there is no meeting, or if the latest closed over an hour ago, as in a folder that was restored.
A backup whose meeting was still open opened every later one. So the latest meeting is now sought in the archive's register too, and if a folder
is over five minutes old, clients are held until the archive has been asked.
**Open:** until the register has been read, a backup of an open meeting cannot be told from a proxy that was down, and is believed: when the archive is away,
or at once if the folder is under five minutes old. The token then hears later meetings. Left to try: give it only live sound meanwhile.

**Test.** `tests/proxy/test_access.py::test_an_audio_token_gets_no_past_meeting_that_the_proxys_folder_lacks`,
`tests/proxy/test_restoring.py::test_a_meeting_that_was_open_in_the_backup_opens_no_later_one_to_an_audio_token`.
The expected failure is `tests/proxy/test_restoring.py::test_a_meeting_that_was_open_in_the_backup_opens_no_later_one_while_the_archive_is_away`.

**Cost.** A listener that has fallen behind has an hour after the close to catch up.
