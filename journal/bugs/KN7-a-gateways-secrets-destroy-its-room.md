# KN7, WK21: A gateway's secrets can destroy its room's saved sound

State: open

Found by: a reader of the journal. It was then shown on real servers.

**How it showed.** With only a gateway's archive token, a purge took every frame. So did an `Erase` fact, which the next sweep by the archive's own token carried out.

**Cause.** The gateway is the one that mends and sweeps, so it has five ways, and closing fewer than all gains nothing.

| It may | Because it | What would close that |
|---|---|---|
| Remove messages, and change a stream's limits | Mends pages, and makes the streams | Permissions for its login, which is now its own. Movers remove. |
| Store a copy that is "erased further" | Erases segments | Keep the fullest copy that matches its name. |
| Ask a mover to sweep, or write its notes | Catches up a server that was off | Take sweeps only from the archive's token. Proxies sweep. |
| Write `Erase`, `Horizon`, `Delete` and `Placement` | Erases after a missed mute, and applies the room's retention | Seal the facts that destroy. A gateway's only withhold. |
| Overstate an age | Counts time while proxies are off | Count only a proxy's ages towards an expiry. |

WK21 adds that a head's partner can send its frames. That gives a stolen node nothing more, since it can make itself the head.

**Fix to try.** All five together. None was tried: they move the sweeping from gateways to proxies, and change what makes a frame gone. A room with no proxy would then only withhold.

**Test.** `tests/archive/test_stolen_gateway.py` is a strict expected failure.
