# WK13, WK54: After a change of token, a backup of the store could not be opened

State: fixed

Found by: a reader of the promises

**How it showed.** With the new token and the whole store, wiped servers could read no older sound.

**Cause.** The keys of earlier tokens were only in each server's `store.keys`.

**Fix.** The store has them too, sealed with the present key (`archive/tiers/keyring.py`). An old token opens nothing new.
WK13 also says that a shared store is the only copy. That is what sharing one means, and by default there are three.

**Cost.** One listing a minute for each server.

**Test.** `tests/archive/test_store_settings.py::test_moved_sound_outlives_a_change_of_token_and_its_loss_is_told`, `tests/archive/test_forgotten_stores.py`
