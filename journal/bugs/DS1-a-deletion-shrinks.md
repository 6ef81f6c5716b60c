# DS1: A deletion can shrink, and leave half a second on a keeper

State: fixed

Found by: [the stories](../life.md), with seed 972000, which breaks alike at e3442674.

**How it showed.** A gateway learnt of a close 0.6 s late, from the archive. The meeting expired, and the archive destroyed those frames with it. A keeper kept 16 of them, and no doubt was raised, since the archive had none.

**Cause.** A deletion reaches to where the gateway ended the sound, if that is within a second of the close (`Piece._surely_its_until`). The gateway then learnt the close's age better, and placed its end 0.5 s earlier.
So frames that had been gone were only withheld, before the keeper had heard of the deletion. Nobody is served them. The stories' keeper never lets a frame go because the archive has it, as a real one does; whether a real one can keep these was not tried.

| Option | Outcome |
|---|---|
| The deletion goes by the placement's `reach`, which only grows | Not built. It destroys up to a second that may be the next meeting's. |
| A gateway never moves its end back by under a second | Not built. An end that stayed two frames late would raise a doubt. |
| A proxy writes an `Erase` for that sliver | **Chosen.** It destroys nothing that was not gone already, and no fact is taken back. |

**Fix.** The proxy writes that with the deletion, and again if a placement comes later. It does so only within an hour of the close, after which no gateway revises its spans. So a usual expiry adds no fact.

**Cost.** One more fact for a meeting that is deleted at once. A placement that comes after the deletion, and is replaced before any proxy has seen it, is still not covered.

**Test.** `tests/orders/test_gone_stays_gone.py`. The story of seed 972000 passes.
