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

## The attempt, which failed

The rule was: a gateway can only add and read, and only what is sealed with the archive's token destroys. [The patch](KN7.patch) applies to a3792274, and has 231 new lines.

- A gateway has a NATS account of its own, which imports only the subjects that add and read. It asks a mover to make streams, mend a page or sweep, and the mover goes by the sealed facts.
- Whoever has the archive's token seals its own orders, floors and erasures. It seals a gateway's `Erase` if that follows a sealed stop's floor, and its `Horizon` if the dates bear that out.
- Of copies with one name, the one that matches it stands. An expiry also needs the proxy's own date or count.

The table's first row was a wrong guess. With permissions alone, nats-server 2.15.1 refuses a purge, but sends the answer to a read to any subject, and so to the purge: 0 of 3 messages were left. A separate account holds.

Each case ran once on three real servers with their movers, and ten saved frames.

| With only a gateway's token | Frames left today | With the patch |
|---|--:|--:|
| A purge; the same by a reply; copies that are "erased further"; a `Sweep`; an `Erase`; a `Retention` and a `Horizon`; a `Placement` in a deleted meeting; an overstated age | 0 each | 10 each |
| A copy with the true bytes, under the label of an expired take | 0 | **0** |
| A `Clock` that puts the close before the meeting, and then the `Erase` for a missed close | 0 | **0** |

| A gateway with no proxy should carry out | Frames left today | With the patch |
|---|--:|--:|
| A deletion; the room's retention | 0 each | 0 each |
| A deletion that an earlier version gave, or that was given before the token was changed | 0 each | **10 each** |
| The room's retention, if its clock was a year ahead | 0 | **10** |

So a thief could still destroy, and sound that people had ordered destroyed stayed with no thief at all. It was not kept.

**What could be mended, and was not tried.** A label could be checked against its segment's contents. Old facts could be sealed once, and again at a change of the token; no such upgrade was written.
The store still took the copy with fewer frames. An unsealed `Horizon` withheld nothing.

**What no seal mends.** A gateway is the only witness of when its sound was captured, and with no proxy on, of how much time has passed.
One that truly missed a close writes the same facts as the thief with the false clock, for as long as no proxy has had a reading of that term. Either both erase, or a missed stop's sound always waits for a person.
For the retention, the servers would have to count time themselves.

**Test.** `tests/archive/test_stolen_gateway.py` has the ten ways as strict expected failures, and the five duties, which any fix must keep.
