# D13: An `audio` token heard past meetings once the proxy had lost its folder

State: fixed

**How it showed.** With no meeting on record, a token got all history since it was issued.

**Cause.** The latest meeting's opening bounds such a token, and with no meeting the bound was 0.

**Fix.** The bound is the present if there is no meeting, or if the latest closed over an hour ago, as in a folder that was restored.

**Test.** `tests/proxy/test_access.py::test_an_audio_token_gets_no_past_meeting_that_the_proxys_folder_lacks`

**Cost.** A listener that has fallen behind has an hour after the close to catch up.
