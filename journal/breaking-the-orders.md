*Current.*

# Breaking the orders

[The orders](orders.md) had run mostly on virtual time. A tester who wrote none of them then tried for one hour to make them destroy saved sound
with no order, leak a meeting, or wedge a room. Each finding became a small test, the rule was mended within that hour, and the mend was tried again.

## What was tried

| How | What |
|---|---|
| Real processes: four nodes, three archive servers, one or two gateways and proxies | Whole meetings; a wiped proxy; a power cut in mid-speech; a frozen leader during a mute; hours that end with no proxy; full disks at the proxy, the gateway and all three servers; two meetings with the same dates |
| Upgrades of venues that real processes of 0.3.1 and 0.3 had made | Left muted; left open after a power cut; with a lost, a restored or a mistyped folder; beside a running proxy; with a room's retention; by `micmesh host` itself |
| Reading the code, and one story on virtual time for each suspicion | `tests/proxy/two_proxies.py` gives the virtual venue a second proxy |
| 2,950 drawn stories of 22 steps with two proxies, on the first mends and later ones | They also asked whether the room still listens after a stop that got 503. Ten failed, for the three reasons marked * below. The last 1,200 passed. The program that drew them was not kept. |

## What was found

Tests are in `tests/proxy`, unless a folder is named. All were mended in that hour but R201 and R202.

| Kind | What happened | Test |
|---|---|---|
| Destroyed | A cut-off proxy's opening turned up late, and was given another meeting's sound. Deleting the empty meeting destroyed that. | `test_stale_orders.py` |
| Destroyed | One proxy's folder was copied over a running one's. All ages rose by the difference of their uptimes, and meetings expired. | `test_folders.py` |
| Destroyed | Erasing one doubt about a stream took another that had been kept. | `test_settling.py` |
| Listened | An opening or an unmute that had got 503 took effect after a later close or mute. | `test_stale_orders.py` |
| Listened | A cut-off proxy answered a mute with "no meeting is open". | `test_stale_orders.py` |
| Listened | An upgrade with a lost or old folder, or beside a running proxy, unmuted the room. An old folder also brought a withdrawn code back. | `tests/stored/test_other_folders.py` |
| Listened | A mute was undone if two meetings were just contesting the room. So it was again, at the proxy that had been away.* | `test_contests.py` |
| Listened | A cut-off proxy's mute was lost if it restarted, or had an opening of its own.* | `test_contests.py` |
| Listened | An opening that a proxy gave again seemed younger than a later mute.* | `test_contests.py` |
| Served | `micmesh archive delete` missed sound that keepers handed over later. | `test_late_sound.py` |
| Served | Sound that was kept after its meeting had expired was served for ever, and listed nowhere. | `test_settling.py` |
| Served | A mute at a cut-off proxy with a wrong date withheld nothing. | `test_misdated_proxy.py` |
| Kept | Full servers stopped every expiry, and every export too. | `test_full_archive.py` |
| Kept | Erased names stay, sealed, in the servers' files. | [R201](bugs/R201-sealed-names-in-the-servers-files.md) |
| Text lost | An upgrade with the wrong folder, and then the right one, lost all titles and names. | `tests/stored/test_other_folders.py` |
| Text lost | A change of the secret lost the titles that the first proxy's folder lacked. | `test_folders.py` |
| Withheld | With no fault at all: `micmesh host` was stopped in a meeting, and started after its hours. Its last words were in doubt, so it could not be exported or deleted. | `test_switching_off.py` |
| Withheld | A replaced machine that opened a meeting without the archive had it closed, or put yesterday's in doubt. So did last week's undelivered mute. | `test_stale_orders.py`, `test_contests.py` |

Most have one of two roots. A rank says which order is the latest only if its giver knew of the others. And an age is a lower bound, so it can show that
an order is old, and never that it is young. Four findings were holes in that hour's own mends, each of which added a case to `orders/giver.py`.
That file is where to look next. Its last mend was checked only by the stories that had shown the hole.

## What held

The ordinary path worked at the first try with real processes. In those runs no frame that a client had been told was saved was missed without an order.
No story left a room that could not be closed or opened. With a full disk, a mute and a revocation outlasted a restart, and a deletion on three full servers made room.
An erased talker's captions had left the other proxy when they were read 1.5 s later. A frozen leader's room was muted in 0.8 s, and nothing of that mute was served or saved.

A guess that was wrong: 0.3 gave NATS a `max_age`, and the code that took it out at a server's start is gone. The upgrade's first connection takes it out all the same.

## The last minutes

`micmesh separate` coped with empty files, pipes, loops of links, copies, odd names, NaN and its own earlier results. It laid short consecutive files over each other
([R202](bugs/R202-consecutive-files-were-laid-over-each-other.md)), and with four microphones it made three talkers of two in the other two scenes with recorded voices.
The meeting pages showed markup in a title and a name as text, and followed a deletion at the other proxy.

## Not tried

Real splits of a network, several rooms, a damaged ledger, meetings of hours in real time, and dates that are years out with real processes: only Python's clock was shifted,
and the kernel's timestamps then disagreed with it. One meeting with 200 mutes cost 0.24 s of processor time for each on virtual time, against 0.04 s at 50. That was not followed up.
