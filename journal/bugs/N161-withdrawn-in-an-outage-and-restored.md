# N161: A code that was replaced while the archive was away came back with a restore

State: partly fixed

Also: KN6, WK4, WK51

Found by: a tester of N131's fix.

**How it showed.** The proxy's folder was backed up, the archive went, and the attendees' code was replaced. The folder was restored. Once the archive was back, the old code let its holders in.

**Cause.** Since N131 ([X51](X51-a-restore-revives-tokens.md)), a restored code was replaced only if the register had counted a replacement. The register had never heard of this one.

**Fix.** The seal also has the inode of the tokens' file, and the time at which it was written. A `chmod` or a new hard link changes neither. If they differ, each open meeting gets a new code once the register has been heard.

The gateways hold revocations and the counts of codes too, as X51 tells. A folder that is a copy serves older tokens only once the archive and a gateway have answered, and every gateway has been asked.

**Open:** if no gateway was on at the order, or each has lost its disk since, the token still comes back. So does a code, if a snapshot or a backup by hard links brings back the very same file.
No fix is possible: every disk that knew of the order is gone. To refuse the order until a second disk has it would only leave the token working.

**Test.** `tests/proxy/test_lasting_access.py::test_what_was_withdrawn_while_the_archive_was_away_does_not_come_back_with_a_restore`. Its case of a token and a wiped gateway is the expected failure.

**Cost.** After every restore or move of the folder in a meeting, attendees need the new code. **Format:** `tokens-seal` has three numbers.

**Since then.** A revocation is confirmed only once two archive servers have it ([AC8](AC8-confirmed-and-told-to-nobody.md)), so no restore of a folder undoes a confirmed one.
One that was answered 503 is still lost if every disk that has it is, and no rule can help that.

The same holds for a close or a mute that a cut-off proxy answers with `stands` (KN6, WK4). If that one folder is lost before any other holder is in reach, every disk is as if the order had not been given,
so the meeting ends by its hours and expires that much later. Refusing such a stop would only leave the room listening for certain. The client is told that it is not confirmed.
The documents said without exception that a restored folder brings no token back (WK51), and now say that of confirmed revocations.
