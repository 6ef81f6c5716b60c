# KN7, WK21: A gateway's secrets can destroy its room's saved sound

State: fixed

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

## The first attempt, which failed

The rule was: a gateway can only add and read, and only what is sealed with the archive's token destroys. It had 231 new lines, and the fix grew from it.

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

## The fix

[Only a seal destroys](../only-a-seal-destroys.md) has the design, its options and its costs, and [the internals](../../docs/internals/gateways-rights.md) the rules and their limits.

| What the attempt left | Now |
|---|---|
| A copy with the true bytes under a false label; the store took the copy with fewer frames | A copy goes only if erasing one that stays would give it. Any other gets a name of its own, in both tiers. |
| A `Clock` that puts the close first | A proxy notes the clocks under its seal as it gives a stop, and seals an erasure only from there on. |
| Deletions of an earlier version, or from before a change of the token | Each server seals them once, before its gateway gets any rights. Each proxy does so for its own file. |
| A retention with a clock that is a year ahead | A proxy applies it, by the date or by its own count. |

**What no seal mends.** Sound that a gateway recorded after it had missed a stop is not protected. Its take is the stopped order's, and only the gateway's word says that a later part belongs to the next order.
A thief who drops that word leaves exactly the facts of an honest gateway that missed the stop and no start. So a proxy must either erase both, or keep what followed every missed mute.
The same holds within a meeting from which a person has erased a talker: only a gateway can tell who spoke when.

**A second reader broke that proof,** for a thief who comes later. It holds only for one who has the gateway while the meeting is recorded. [SB1](SB1-what-a-stolen-gateway-can-still-destroy.md) has the rest.

**Two faults of the fix, since mended.**

- With any retention of the room, a thief could destroy a whole take. They gave it an old `Extent` in another document, with a `Horizon` beside it. Once an extent had expired, the proxy sealed every horizon of that document, so that none kept its own out of the slot. It now writes an `Erase` up to its own horizon, and seals nothing of a gateway's.
- After a change of the token, an order that only a proxy's file had kept its old seal, so a meeting that was held while the servers were off never expired. The proxy's folder now keeps the key of its seals, and it seals those facts anew (`tests/stored/test_changed_token.py`).

**Test.** `tests/archive/test_stolen_gateway.py` has the ways on real servers, two more against the store, and the duties. `tests/life/test_forged_facts.py` has forged facts against a whole proxy. All of `tests/life` now runs with a gateway's token.
