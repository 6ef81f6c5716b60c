# PF3: The Nodes page failed if the gateway had the venue's own secret

State: fixed

Found by: a review of the pages at f19b7a90, in Chromium

**How it showed.** In `micmesh run` with a token, the gateway was said to have another secret.

**Cause.** A request is admitted with the secret of the room that its route names. These routes had the name written in, and so named none.

**Fix.** The room is a variable of those routes.

**Test.** `tests/trust/test_fleet_page.py`, which now also approves, moves and revokes nodes under TLS.

**Cost.** None.
