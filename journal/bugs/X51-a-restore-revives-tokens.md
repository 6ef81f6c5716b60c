# X51, N130, N131: Restoring the proxy's folder brings back revoked tokens and replaced codes

State: fixed

Also: WK22

Found by: [the independent check of the promises](../promise-checks.md#the-new-stories-from-d13e6eb-to-3472f33), in its new stories.

**How it showed.** With real processes, the folder was backed up, a `staff` token was revoked, and the attendees were given a new code. After a restore,
the token and the old code both let their holders in, and nothing said so. That breaks P71.

**Cause.** Only the proxy's folder knows of either order.

**Fix.** The proxy notes revocations in every room's archive, signed, and reads them back when it starts (`proxy/revocations.py`). A token waits up to 1 s for that. A meeting whose code
has been replaced since, by the register, gets a new one ([S72](S72-codes-filled-every-archive.md)).

While the archive is away, the proxy tells a restore by the file of its tokens: no copy has that file's time of change, which it notes beside it. If the folder is restored,
a token from before the start gets 503 until the archive has answered, and may only mute, and see the rooms' status with no title or name. The attendees' code waits in the same way.
A tester broke the first form of this twice. It gave a new code at once, also after a mere `chmod`, and left a page no **Mute** button (N131). And it missed a restore of only the files that had changed, if only a code had (N130).

A folder that is lost looks like a first start, and a disk that is rolled back, as by a snapshot, like a restart. So every gateway holds the revocations too, on its disk, and how often its room's code was replaced.
An order is passed on before it is answered. After any start, older tokens wait until the archive or a gateway has answered, and the attendees' code until its room's gateway has.

**Open:** with such a folder and no archive, a revoked token is served if every gateway that answers has lost its disk too, or was off since the order. No fix is possible: all that the proxy can reach is then,
byte for byte, as at a first start or a restart, whose tokens must work. Holding them back in a new folder was tried, and shut out everybody who starts a proxy before its archive.

**Test.** `tests/proxy/test_lasting_access.py::test_a_revoked_token_stays_revoked_when_the_proxys_folder_is_restored` and
`test_a_code_that_was_replaced_does_not_come_back_with_a_restored_folder`.
N130 and N131 have `tests/proxy/test_lasting_access.py::test_a_code_is_held_back_after_a_restore_and_outlasts_what_only_looks_like_one`.
The gateways' part has `test_with_no_archive_a_folder_that_shows_no_restore_brings_back_no_token_and_no_code`.
The expected failures, in which the gateway is wiped, are the cases `lost` and `rolled back` of `tests/proxy/test_lasting_access.py::test_while_the_archive_is_away_an_old_folder_serves_only_new_tokens_and_mutes`.

**Cost.** **Format:** a server's rules have the new field `revoked`, with 25 bytes for each revocation, which every look at the server reads. After a restore, attendees need the new code.
The folder has the new file `tokens-seal`. After a restore, an upgrade, a `chmod` or a backup by hard links, older tokens and the attendees' code wait for the archive at the next start. The venue's secret does not, and can make new ones.
**Protocol and format:** a gateway has the request `PUT withdrawn`, which the proxy makes every 2 s, and the file `KEY.withdrawn.json`, with the last 20,000 revocations.
A proxy that starts while the archive and every gateway are away serves older tokens only a mute. A silent gateway delays the answer to a revocation by 0.8 s.

**The rest, fixed later.** After a start, only the archive's word counts, or that of a gateway which has read the archive since its own start. A wiped gateway has not. So a mere restart
still serves every token. The cost: if proxy and gateway both restart while the archive is away, older tokens and codes wait for it.

From a copied folder, old tokens wait for the archive and not for a gateway too (WK22). That is enough, since no revocation is confirmed before two servers have it.
