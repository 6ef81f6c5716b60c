# UP6: A first token stranded the archive

State: fixed

Found by: a tester of upgrades, backups and upkeep, with real processes.

**How it showed.** An archive with no token was given one. Its rooms were gone, a deletion got 200, and the sound stayed on the disks.

**Cause.** Without a token, NATS keeps every room in its global account. With one, each room has its own.

**Fix.** At each start, a server moves its streams into the accounts that its settings open (`archive/accounts.py`). Gaining or losing a token counts as a change of token, so `server.conf` must be removed first.

**Cost.** A server that already holds a room in both accounts does not start, and says which folder to move away.

**Test.** `tests/archive/test_store_identity.py::test_an_archive_keeps_its_sound_when_it_gets_its_first_token_or_loses_it`
