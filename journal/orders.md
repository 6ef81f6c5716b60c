*Current.*

# Orders as facts

It replaces the parts of [meetings.md](meetings.md) and [calendar.md](calendar.md) that name sound by its date.
[docs/internals/orders.md](../docs/internals/orders.md) has the rules. The design that it replaces is in 419c8d74.

## The problem

An order named a span of dates, and one proxy's folder was the truth. Whenever a date was wrong or the folder was old, a deletion could
reach another meeting. Each such case got a guard of its own: blind spans, a register, annals, vetting, a list of revisions. Thirteen files each
filtered what was withheld. Of 463 bugs, 168 came from those two roots, and four could still destroy saved sound with no order.
With two proxies, a standby and splits, 5 of 40 seeded stories broke that design, against 0 of 40 with one of each ([life.md](life.md)).

## Options

| Option | Why not, or why |
|---|---|
| More guards | Four rounds of them left as many bugs open. The last attempt at O205 made a commoner fault worse. |
| A consensus store for the orders | A mute would need a majority of servers, and must work with none. Dates would still name the sound. |
| Facts that merge by union, naming sound by its take | Chosen. No holder is the truth, so a backup is only behind, and no date is in any order. |

A small model of the third broke in none of 6,000 stories. It left out drift, tokens, merges, hours, retention by room and the search for a talker.
Thinking those through changed it in these ways:

| The model | What was built | Why |
|---|---|---|
| A take is an order to listen under one time base, and a place is a slot | Under one gateway's term, and a place is `captured_at` | A term's clock never steps, and every stored frame has both already. So no segment and no keeper's record changes. |
| Each frame has a bit that says whether a proxy was watching | Only the gateway that made a take destroys any of it for a stop | The bit would have changed what keepers sign, and so dropped their unsaved frames at the upgrade. The price: a dead gateway's missed mute is a doubt, and not erased. |
| A missed stop erases its take to the end | To the next order to listen, which gets the rest | A mute, a cable out, an unmute 10 s later and the cable back after 20 minutes would have destroyed those 20 minutes. |
| One number orders a room's orders | A version vector, and a rank for orders to listen | Two proxies must agree on whether a stop saw an unmute. |
| Titles are plain | Notes are sealed | A gateway stands in a public room. |

## What went wrong on the way

Reading the first draft against the stories' oracle found eight holes, and running the stories and the older tests found these. Each was mended in the rule.

| What happened | The rule now |
|---|---|
| `settle --keep` gave sound to the next meeting by that meeting's floor, and its deletion then destroyed it. | A floor never shows that sound is a later order's. Keeping only releases, and a deletion of either meeting puts it in doubt again. |
| A gateway read a mute in the archive, lacked the unmute, and erased both. | It erases no further than a proxy's last whole offer. |
| A gateway that was cut off expired a meeting into which the next had run. | Gateways close. Only a proxy that has just read the archive expires. |
| A stop from an old folder was forgotten when an opening followed it, or the proxy restarted. | Each of a person's last eight stops is reviewed. One that is recalled keeps its own floors. |
| Up to a second before a mute was withheld for good, with no doubt. | Over two frames is a doubt. |
| One wrong date, at a gateway, withheld a whole meeting. | The door goes by the earliest of the gateway's, the proxy's and the servers' dates. |
| An erasure that was given twice destroyed a stream that the first had only suspected. | A stream in doubt goes only if it is named. |
| A restored folder and a wiped gateway vouched for each other, and a revoked token worked. | A folder still tells by its files' times that it is a copy, and then waits for the archive. |
| An unmute that waited for a gateway undid a later mute. | An order that changes the state waits for nothing. |
| Up to 5 s of others' saved speech went with a talker whose gateway had not saved their stream's end. | That time is in doubt. |
| Live clients lost an outage's late frames during a search, since nothing waited. | Those frames wait for up to 15 s again. |

[breaking-the-orders.md](breaking-the-orders.md) has what a tester then found. Most of that was in how a proxy reviews orders that it gave while it was
cut off (`orders/giver.py`). [crossed-orders.md](crossed-orders.md) has the rule that replaced those cases.

## The upgrade

Old streams have no label, so they are one take whose places are their dates. `micmesh upgrade` cuts that into meetings as format 2 did, once, and
writes tombstones as facts. It rewrites no segment. Each room's ledger is one transaction; then the servers get it; then they are marked; the old files go last.
Reading format 2 in place was the other option. It would have kept both designs alive in every reader.

## What it cost

**The code did not shrink.** The aim was half of the lines. What this replaces had about 3,980; the same parts now have about 4,480, of which
`orders/` has 2,020, and the upgrade has 640 more. The model had no tokens, merges, hours, search or second proxy, and those take most of the lines.
What changed is where a rule lives: one function says whether a frame is served, and one table lists all that destroys.

| | 419c8d74 | Now |
|---|--:|--:|
| Bytes on the air for labels, in a stubbed room of eight talkers | 0 | 11 of 1,593 kbps |
| Drawn stories that break a promise, with two proxies ([life.md](life.md)) | 5 of 40 | 9 of 371, before the last five mends |
| The same, with one proxy | 0 of 40 | 7 of 730 |

The two columns are of different seeds, and the stories have become stricter. After those mends the 248 stories of the tests pass, and no fresh ones were drawn.
A dead gateway's missed mute now needs a person. [cost-of-orders.md](cost-of-orders.md) has the processor time, and today's lines.
While the archive's servers are full, a proxy tries a sweep again every second and reads the same pages each time. That makes two of the stories with real servers take seven minutes.
