# QL5: A token with a line end crashed every command

State: fixed

Found by: a tester of the clients and connectors.

**How it showed.** A token from a file that Windows had saved ended in a carriage return. `meeting mute` printed a traceback and exited with 1, which means that the order stands. The room listened on. An address with a password did the same.

**Cause.** The token went into a header unchecked, and aiohttp raised `ValueError`.

**Fix.** `checked_token` strips it, for the client and the captioner. A control character inside it, or a user in an address beside it, is refused in a line, with status 2. A server's secret is not stripped, since its keys are derived from that.

**What is left.** Any other crash of a command would still exit with Python's 1.

**Test.** `tests/client/test_tokens_from_files.py`.
