# D13: An `audio` token heard past meetings once the proxy had lost its folder

State: fixed

**How it showed.** With no meeting on record, a token got all history since it was issued.

**Cause.** The latest meeting's opening bounds such a token, and with no meeting the bound was 0.

**Fix.** With no meeting, the bound is the present.

**Test.** `tests/proxy/test_access.py::test_an_audio_token_gets_no_past_meeting_when_the_proxy_has_lost_its_folder`

**Cost.** None.
