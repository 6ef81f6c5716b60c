# CV1: The manual's ffmpeg command gave its token to any server

State: fixed

Found by: a reading of the manual's caveats, and then a test

**How it showed.** The command sent its address, token included, to a server whose certificate nobody had signed.

**Cause.** ffmpeg checks no certificate unless it is told to.

**Fix.** The command has `-tls_verify 1`. The test of its reconnecting now runs over TLS too.

**Cost.** None.

**Test.** `tests/outputs/test_reconnecting.py::test_the_manuals_ffmpeg_command_gives_its_token_only_to_a_server_that_it_trusts`
