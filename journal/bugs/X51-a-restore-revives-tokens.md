# X51: Restoring the proxy's folder brings back revoked tokens and replaced codes

State: open

**How it showed.** With real processes, the folder was backed up, a `staff` token was revoked, and the attendees were given a new code. After a restore,
the token and the old code both let their holders in, and nothing said so. That breaks P71.

**Cause.** Only the proxy's folder knows of either order.

**Fix.** Left to try: note both in the archive, as orders to mute are, and look there when the proxy starts.

**Test.** `tests/proxy/test_lasting_access.py::test_a_revoked_token_stays_revoked_when_the_proxys_folder_is_restored` and
`test_a_code_that_was_replaced_does_not_come_back_with_a_restored_folder`, expected failures.

**Cost.** None.
