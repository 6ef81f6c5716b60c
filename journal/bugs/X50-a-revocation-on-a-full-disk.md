# X50: A revocation on a full disk is undone by any later restart

State: fixed

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** With real processes, a token was revoked while the proxy's disk was full. Its connections ended, and the answer was 503.
The disk was freed, and 5 s later the proxy restarted. The token worked again, which breaks P71.

**Cause.** `TokenApi._save` tries once. Only the next change of any token writes the list again.

**Fix.** The list is written again until that succeeds. The archive has it too ([X51](X51-a-restore-revives-tokens.md)).

**Test.** `tests/proxy/test_lasting_access.py::test_a_revocation_on_a_full_disk_is_written_once_there_is_room`.

**Cost.** None.
