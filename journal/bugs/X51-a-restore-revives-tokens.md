# X51: Restoring the proxy's folder brings back revoked tokens and replaced codes

State: partly fixed

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** With real processes, the folder was backed up, a `staff` token was revoked, and the attendees were given a new code. After a restore,
the token and the old code both let their holders in, and nothing said so. That breaks P71.

**Cause.** Only the proxy's folder knows of either order.

**Fix.** The proxy notes revocations in every room's archive, signed, and reads them back when it starts (`proxy/revocations.py`). A token waits up to 1 s for that. A meeting whose code
has been replaced since, by the register, gets a new one ([S72](S72-codes-filled-every-archive.md)).

**Open:** while the archive is away, a restored proxy serves the revoked tokens, until that is back. By its folder it cannot be told from one that has only restarted,
whose tokens must work. A fix is left to try: the gateways could hold the revocations too, or tokens could wait for the archive unless a gateway vouches for the folder.

**Test.** `tests/proxy/test_lasting_access.py::test_a_revoked_token_stays_revoked_when_the_proxys_folder_is_restored` and
`test_a_code_that_was_replaced_does_not_come_back_with_a_restored_folder`.
The expected failure is `tests/proxy/test_lasting_access.py::test_a_revoked_token_stays_revoked_after_a_restore_while_the_archive_is_away`.

**Cost.** **Format:** a server's rules have the new field `revoked`, with 25 bytes for each revocation, which every look at the server reads. After a restore, attendees need the new code.
