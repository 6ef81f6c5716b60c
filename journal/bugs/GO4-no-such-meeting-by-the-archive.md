# GO4: A proxy that reached only the archive said that an open meeting did not exist

State: fixed

Found by: a tester of the second set of changes to the orders, on real processes

**How it showed.** It answered 404 for the id of a meeting that the other proxy had opened. So `show` and `--private` never tried that one.

**Cause and fix.** As [OR7](OR7-latest-by-the-archive.md): only the gateway can tell that no meeting has an id. Without it, the answer is 503.

**Test.** That of OR7, which now also asks by id.
