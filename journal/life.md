# The whole life of meetings

Current. `tests/life` tells a story from a seed: 60 steps in which people talk, an operator opens, mutes, closes, names, merges,
erases, deletes, settles and uses `micmesh archive delete` and `retain`, and faults overlap. One machine's date, or every machine's, is an hour, a day or
a year out; the proxy's folder is restored from any earlier write, or lost; a node is off; servers are silent, off, wiped or full;
cables are cut; the gateway is replaced; the power is off for up to a year. Every fourth seed is on one machine.

```sh
python -m tests.life 0 1000            # about three seconds of one core each
python -m tests.life 0 30 --real       # with NATS servers
python -m tests.life 0 30 --redundant  # with two proxies, a standby and splits; about seven seconds each
python -m tests.life 0 30 --episodes   # with faults that are drawn to meet the orders; about two seconds each
python -m tests.life 0 30 --without "keepers erase"    # with one rule taken out
python -m tests.life 17                # one story, step by step
```

**The oracle** (`ledger.py`) has only what was said and ordered, by the true time. After each step it reads the disks copy by copy, and
a saved frame that is gone must be covered by an order. What an order demands must not reach a client, an export or the archive's own token.
Once the faults are over and the doubts settled, it must be on no disk, a keeper's included, and everything uncovered must be readable.

**Scripted stories** (`script.py`) run in the same venue, and the oracle judges each step of them too. They replace `test_old_folders.py`, `test_replaced_proxies.py`,
`test_forgotten_meetings.py` and `test_stepped_clocks.py` of `tests/proxy`, which older bug pages name. Nine of those tests were dropped with the machinery that they tested.
`safeguards.py` takes out each of 29 rules, and `test_safeguards.py` names a story that then fails.

**What is real:** the proxy's ledger and file, liaison, custodian, search and endpoints; both ends of its line to each gateway; the gateway's ledger and file, recorder, announcer, routes, memory, door, feed, calendar, expiry and orders to erase;
four nodes' listening gates and one keeper's log; and all of the archive's code. **What is not:** sockets, the router, the radio's losses, and the gateway's core, for which a script makes frames and fetches outages.
No clock drifts, and no spool outlasts a power cut. A server's date is put into its answer. A full real server has a lower limit, and not a full disk.

## What the oracle excuses

| Excused | Why |
|---|---|
| An order that was answered with 409 or 503 lapses if the folder is then put back to before it. | The answer said that it was not done, and only the folder had it. |
| A mute lapses if the folder is put back, the archive could not be told, and the nodes then lose power. An opening or an unmute that reached nobody is as if never given. | Nothing anywhere has a trace of it. |
| A deletion leaves what was said after a restored meeting was unmuted, if the archive could not be told and the folder was put back again. | Nothing says whose that sound is. |
| An erasure may take any sound that was not yet saved, and need not take the moments of a stream that `archive delete` had taken. | Only saved frames show when a talker spoke. |
| Time switched off does not count towards a meeting's expiry if every date was ahead at the close. Sound that was dated ahead outlives `retain`. | No clock saw that time pass. |
| After an outage, expiry may wait for the operator, who acts only at an alarm. If the room's retention would withhold new sound, the operator lifts it. | No date destroys: [M31](bugs/M31-clocks-that-leap-together.md), [Q31](bugs/Q31-late-sound-outlives-the-rooms-retention.md). |
| A second disk is wiped only after 45 s without faults. A frame within two of an order's edge may go or stay. | There are two copies, and a frame lasts 64 ms. |
| A meeting that the folder lacks need expire only if the proxy could tell the archive of its close, by a clock that was not ahead. | Nothing else has its retention and its age. |
| An `archive retain` that failed for want of servers covers what is older, until a later one is answered. | One server may have taken it. |
| Ordered sound may stay if it shares a doubt with sound that no order covers, and a person spares that. | A doubt has one verdict. |
| With two proxies (`rivals.py`): what nodes record for a meeting that one proxy still holds, after the other has opened the next, may go with either meeting, and need go with neither. | Each operator is right, and no message told them apart. The oracle alone called the deletion of one's own meeting, in a split, a loss. |
| With two proxies: a retention runs from the first close that either held. | The other may go on showing the meeting as open, and nobody can know that. |

It does not demand that sound from after a meeting's hours be erased, or that `archive delete` reach a gateway's memory before the faults end.

## Every run before orders were facts

The stories and the oracle changed up to 047defe, and again from 20a2f18 to 374d4b0. So a seed of an earlier run now tells another story. "Own" is a mistake of the test's.

| Source | Seeds | Broken | By |
|---|---|---|---|
| before 1d2308e | 0 to 79 | hung | own: virtual time stood still after a year |
| | 0 to 99 | 4 | Q10, and a restored meeting that listed a later one's talker (mended in d6b4e5a) |
| | 100 to 499, cut short | 16 seen | Q3, Q6, Q10, a traceless mute, and an empty tombstone and a presumed mute (d6b4e5a) |
| | 0 to 39; real, 0 to 3 | 1; 0 | as above |
| 1d2308e | 0 to 399 | 14 | Q2 to Q6, one that hung, d6b4e5a's, own |
| d6b4e5a | 400 to 899, cut short | 12 seen | Q1 to Q4, Q7, two that hung, own |
| with Q1 to Q6 | 0 to 449, cut short | 3 seen | Q7 |
| | 0 to 35, three times | 3, 0, 0 | own: a missing import |
| 047defe | 1000 to 1699, cut short; real, 0 to 15 | 1 seen; 0 | Q8 |
| 600e63b | 10000 to 10299; real, 20000 to 20029 | 2; 0 | Q11, Q13 |
| a50a008 | 30000 to 30599, and the next 200 until one hung | 4, and that | Q2, Q7, Q12, own |
| 701ada4 | 40000 to 40749, and about 50 more; real, 50000 to 50029 | 2; 0 | Q14, Q16 |
| 7bc94bb | 100 to 199; real, 0 to 7 | 0; 0 | |
| **7bc94bb** | **60000 to 60999** | **3** | Q15, and two that are Q17 |
| ffc56e4 | from 70000, stopped within a minute | 0 seen | |
| with Q15 and Q17 | 70000 to 70199, and some more | 1 | M32, in seed 70116 |
| with M32's line too | 100 to 199; real, 0 to 7 | 0; 0 | |
| | 70200 to 70399, and some more | 1 | Q31, which Q15's fix brought |
| with time counted | 71000 to 71399 | 3 | M51; two in which the operator did not yet act on the archive's alarm |
| with every date wrong at once | from 72000, cut short | 1 seen | withheld with no alarm (mended in 52d817f) |
| 52d817f | 72000 to 72499 | 0 | |
| 25a5ba0, with more faults | from 73000, cut short | 8 seen | M52 four times, and once more by its words, untraced; flaws in the fixes of Q40 and Q16; most likely own: a keeper was judged too soon |
| while finding seeds for the safeguards | some 200 | 1 seen | M53, in seed 467 |
| with frames stored early | from 73000, cut short | 1 seen | M54 |
| 374d4b0 | from 74000 and 74700, cut short | 2 seen | M55; own: one starved of its core, which passes alone |
| **d407df47** | **75000 to 75999; real, 76000 to 76029** | **1; 0** | M56, in seed 75331 |
| d89eabf6 | 77000 to 77449 | 0 | |
| with M72 | 100 to 176, and on to 199 once mended | 1 | M73, in seed 176 |
| 9f136dde | 79000 to 79119 | 0 | |
| with one fix after another, from aa78d87 | some 2,100, from 80000 | 7 seen | O70, O72, O73, O91, and three of O71's kind |
| a58268e2, less N145's fix | 78000 to 78999; real, 88000 to 88029 | 3; 0 | O62, O63 and O91's kind. Each kept sound that should have gone, and none destroyed any. |
| 7ca1e0c2 | 89000 to 89999 | 5 | O110, O111, O91 twice, and seed 89672 (below) |
| with O111 | from 90000, cut short | 2 seen | O42, in seed 90203; own: 90091 ran out of time on a shared core, and passes alone in 121 s |
| with O114, and nodes that keep their date | 91000 to 91999 | 1 | O42, in seed 91805 |
| 7ee8d629 | from 92000, cut short | 1 seen | O115 |
| 9578064d | from 93000, cut short; real, 94000 to 94029 | 2 seen; 0 | O42 in seed 93087, and O116 |
| 6e14d021 | from 95000, cut short | 1 seen | O117 |
| **bf0c7b19, in which a power cut wipes the nodes' date again** | **96000 to 96999** | **3** | O118; O119; and seed 96835 (below) |
| 5f1d0d77 | 97000 to 97299 | 0 | |

So no run of a thousand stories has passed whole. The last thousand saved 660,172 frames, and destroyed 24 of them without an order. O117 and O119 have been fixed since, and O118 is open.
Those 24 are seed 96835's: no disk had the room's last time, so a meeting was dated within an earlier one, whose deletion took it. That is what remains of [O42](bugs/O42-new-sound-under-an-old-deletion.md). It passes if the nodes keep their date, as real ones do.
The scripted nodes do not, so that the room's time goes back often, and the other seeds that O42 names can break again.
In seed 89672 the room's clock was 18 s behind and the servers' a day, so a retention of a minute withheld sound 18 s early. Nothing was destroyed. Dates are meant to withhold, but the oracle has no excuse for this.
Testers with real processes found ways to destroy sound that these stories had missed: see [the attacks](attacks.md).
The stories that hung before 701ada4 were not all traced; Q8 and Q13 explain two.

Since 0.3, seeds 98000 to 98249 had one failure, [O208](bugs/O208-a-backup-with-two-blind-spans.md), and 98300 to 98699 had none at 3f6c2e6b. The fixes of N462, N463 and N500 came after them.
On the code of 0.3.1, seeds 99000 to 99999 saved 668,200 frames. One story broke a promise, and destroyed 3 frames without an order: [O302](bugs/O302-a-margin-across-a-hidden-power-cut.md).

The stories with real processes (`tests/stories`) were each played once, at 5a18b1bb or ae27e2c7: 45 of 48 passed. One failure was [O281](bugs/O281-a-forgotten-mute-comes-as-lost-frames.md), and two took a station's reserve for sound. All three passed once those were mended.

## Two proxies, a standby and splits

A redundant story has two proxies, each with its own folder, cables and date, and the operator moves between them. A standby takes over in 1.3 s.
The room can split, and each gateway then leads half of the nodes. `ledger.py` is the same file. It is shown the folder of the proxy in use, and a proxy
must withhold for an order if it was given it, or if all was well for 3 s after it.

| Code of 0.3.1, seeds 0 to 39 | Broken | Frames saved |
|---|--:|--:|
| One proxy and one gateway | 0 | 30,528 |
| Redundant | 5 | 8,300 |

Two destroyed sound with no order (seeds 8 and 16), and three served it against one (1, 14 and 28). In seed 8 one proxy, cut off, mutes its meeting, while the other unmutes its own.
When the cables are back, the first erases by date what the second's operator had asked to record. The count flatters the code: a proxy mutes the room when it finds the other's order, so far less was recorded.

## The stories on orders as facts

The venue was moved onto [the new design](orders.md), and `ledger.py` stayed as it was. "Two" marks redundant stories. A seed tells another story once the code answers differently, so each finding
is kept as a scripted story, most in `test_found.py`. Two findings have none: a doubt that never showed, and a lone frame that was released.

| Source | Seeds | Broken | By |
|---|---|--:|---|
| 75c2d978 | 0 to 29 | 4 | Own: the keeper was not synced before a power cut. |
| | 30 to 129; two, 0 to 59 | 1; 2 | `settle --keep` gave sound to the next meeting by a floor, and its deletion destroyed that. A close that was dated early withheld sound, with no doubt. |
| 0c65cbf3 | two, from 0 and from 60, cut short | 12 seen | The room's clock was ahead, so nothing was overdue (3). A second beside a stop stayed withheld for ever (2). An opening replaced a stop that had yet to be passed on. Two led to `rivals.py`, and four were not traced. |
| 177f397a | 1000 to 1199 | 6 | A meeting that was held blindly became the one that the room listened for (2). A keeping by the date was for ever (2). A doubt never showed. Own: one round of settling. |
| | two, from 2000, cut short | 4 seen | The search took others' speech after the talker's stream had ended (2), as it had in 0.3.1. A lone frame was released and not erased. Own: an opening that the oracle took for lost. |
| 877cf28f | 3000 to 3399; two, 4000 to 4199; real, 5000 to 5014 | 4; 6; 0 | A verdict on a voice searched only one take (2, and by their words 2 more). O340, O341 and O343. A cut-off close missed the live meeting, which was not traced to its end. Own: a doubt that showed late (2). |
| b2e07e51 | 10000 to 10149; two, 20000 to 20089; real and two, 30000 to 30014 | 2; 3; 0 | O340, O341 and O342. An erased voice was served from a side whose clock differed. Own: the same opening. |
| e106a500 | 40000 to 40179; two, 50000 to 50080 | 1; 0 | O341 |

**The aim was 2,000 stories with none broken, and it was missed.** From 877cf28f on, 1,131 were played, 30 of them with real servers. Sixteen broke, and three of those by the test's own fault.
Three destroyed kept sound with no order ([O341](bugs/O341-kept-sound-of-the-next-meeting.md)). No run was made then, after O341, [O342](bugs/O342-a-voice-beyond-a-split.md) and [O343](bugs/O343-a-client-before-the-gateway-was-told.md) were mended.
[O340](bugs/O340-a-close-that-was-dated-ahead.md) broke about one story in five hundred. Each run found a new kind, so more are likely.

Scripted stories found three more before any seed did: a restart made a passed-on stop late, a close by the hours muted another proxy's meeting, and sound of a lost order raised no doubt for a minute.

**A blind spot of the old stories.** Their only client asked for the whole history, and so got nothing while the archive was away. Taking out the rule that a search withholds showed it, since no story failed. A second client now resumes from memory.

## The next thousand

Every third seed was redundant, and the oracle did not change. A story takes about 4.5 s. Its profile is flat, so nothing cheap shortens it.

| Source | Seeds | Played | Broken by |
|---|---|--:|---|
| 4cb957c6 | from 110000 | 360 | O340's kind, in 110284, which passes since that fix |
| A draft of [the rule for crossed orders](crossed-orders.md) | from 111000 | 59 | |
| 519767ce | from 112000 | 460 | [O344](bugs/O344-a-deletion-by-another-sides-clock.md), [O345](bugs/O345-a-verdict-on-one-clock.md), [O346](bugs/O346-a-close-that-stopped-nothing.md), and 112396 |
| 1353e559, with O344's fix | from 113000 | 134 | |
| e03bdeba | from 115000 | 57 | |
| c5ac370a | from 117000 | 95 | [O348](bugs/O348-a-pause-across-a-blind-opening.md) |
| Real servers, on 1353e559 and c5ac370a | from 130000 | 30 | None. Two ran out of time on crowded cores, and passed on the later source. |

**The 2,000 were missed again.** Six of these broke, and one of them destroyed saved frames with no order (O344).
Seed 112396 is most likely as 89672 above: the room's clock was 26 s behind and the servers' a year, so a retention of a minute withheld sound early. It destroyed nothing, and is not mended.

**Drawn stories noticed 13 of the 29 missing rules**, in seeds 120000 to 120084 at 519767ce. Up to 24 rules were taken out at once, and a failure was halved down to one rule, with which the story passes.
The other 16 are still shown only by scripted stories.

| Seed | Fails without |
|---|---|
| 120001 | the disks are swept; keepers erase |
| 120003 | meetings close and expire |
| 120010 | a frame is stored twice |
| 120015 | the gateway judges each frame |
| 120016 | a talker's erasure withholds until the search |
| 120036 | an erasure names a take |
| 120066 | no date ages a meeting |
| 120070 | two terms' clocks agree only if the nodes say so |
| 120075 | a stop from an old folder stops the room |
| 120079 | a guessed link widens no erasure |
| 120084 | a stop withholds from its floor; a stop destroys only from its ceiling |

## After O348

Every third seed was redundant, and the oracle did not change.

| Source | Seeds | Played | Broken by |
|---|---|--:|---|
| 9f3ca145 | from 140000 | 127 | 140059, by a flaw in O348's fix: a rank that had yet to arrive counted as a crossing, so keepers were told of too short a deletion. |
| 9f3ca145, real servers | from 143000 | 27 | [O351](bugs/O351-erased-before-the-first-span.md) |
| 412fc17d, with both mended | from 150000 | 843 | [O352](bugs/O352-a-search-in-the-next-meeting.md), [O353](bugs/O353-a-close-that-a-restart-forgot.md) and [O350](bugs/O350-withheld-early-by-every-clock.md), which is also 112396's |
| 412fc17d, real servers | 153000 to 153029 | 30 | |

**The 2,000 were missed a third time**, since the cores were shared. Five stories broke, and two of them destroyed sound: unsaved in O351, and saved in O352.
The three on 412fc17d also break without O348's fix. No story ran on a later source.

Varying a seed's story by script found worse than the seed had. O348's seed lost only unsaved sound, and its variants lost saved frames.
O352's seed needed a person's verdict, and its script needs none.

Drawn stories have noticed 13 of the 29 removed rules. `test_safeguards.py` was run again on 412fc17d, and a scripted story notices each of the 29. So none is needless. The rules of O348 and later are not among them, and have tests of their own.

## Episodes

A story draws its orders and its faults apart. Most rules matter only if a gateway misses two orders, somebody talks after each, and then something dies.
`episodes.py` draws that shape: cut some cables, give one to three orders, perhaps crash, heal in any order, and then settle, close and delete. Its first form drew each
order and cut by itself, and noticed 7 of the 16 remaining rules in 28 seeds. Drawing a run of orders, and for each cable the order before which it is cut, reached the rest.

The oracle is unchanged. It accepts whatever a person could settle, and so cannot see six of the rules. Episodes add a check for each, where the faults so far allow it.

| Seed, with `--episodes` | Fails without | By |
|---|---|---|
| 0, 1 and 2, in the first form | the archive's reader judges each frame; a gateway is told before a client is served; a stop destroys only until the next order | An added check, and the oracle |
| 0, 1 (redundant), 4 and 20, in the first form | a missed stop is erased; a stop spares what a proxy showed as listening; a missed opening gets its sound; nodes hand their orders on | Added checks |
| 200005, 200012 | an old folder switches no node on; dates withhold | Added checks |
| 200013, 200016, 200017 | a deletion ends at the close; a search destroys only what came before its order; no date places an order | The oracle |
| 200051, 200056 | a deletion withholds what it has not seen; only a proxy that has read the archive expires a meeting | The oracle |
| 200063, 200090 | no date alone expires a room; a stop destroys only what a proxy has since spoken for | The oracle |

So **a drawn story has noticed each of the 29**, and passed with the rule in place. The draw changed three times on the way, so most of these seeds now tell other stories.

Of the first 480 episodes, three broke. Seed 200153 was [O360](bugs/O360-an-expiry-put-off-by-a-guess.md), and 200172 a flaw in an added check.
In 300124 a meeting's opening was lost with a proxy's folder, and its sound expired with the meeting before. Then a later backup brought the opening back.
The oracle had allowed the loss, and blamed it at the end. It is left as it is. In the first form, seed 28 showed the same limit from the other side:
a blind opening that a restart forgets leaves its first sound with the meeting for which the room was still listening.

## After O360

On 30694540, 2,000 fresh stories were played: seeds from 400000, and 30 with real servers from 420000.
1,499 were episodes, and every third was redundant. They saved 527,295 frames. The oracle did not change. **Three broke, so the aim of none was missed.**

| Seed | Breach | By |
|---|---|---|
| 400051, episodes | 20 saved frames were destroyed with no order. | [O361](bugs/O361-a-term-from-an-earlier-date.md), which is fixed |
| 400473, episodes and redundant | 20 frames were kept after their expiry. | The documented limit of an order that no holder has |
| 400680, redundant | 8 frames were kept and served after a mute. | [O362](bugs/O362-a-mute-that-later-orders-pushed-out.md), since fixed |

In 400473 a close was answered with 503, reached nobody, and was lost when the proxy's folder was put back. The meeting then closed as of the end of its hours, an hour later, and its retention ran from that.
The oracle lets such a close lapse, but still counts the retention from it, unless it sees the meeting open again. It is left as it is. The story passes if another half hour goes by.

The run was not repeated after O361's fix. With it, 400051 passes, and so do the 248 in-memory stories of `test_life.py`.

## After O362

The seeds were written here before any was played: 500000 to 501969 in memory, and 520000 to 520029 with real servers. A seed is redundant if 3 divides it,
and an episode unless 4 divides `seed // 4`. That is the last run's mix.

All 2,000 were played, on the source of 66683aad's orders and archive: 1,498 episodes, and 667 redundant. They saved 519,001 frames. The oracle did not change. **Four broke, so the aim of none was missed again.**
All four also break on 6206a5eb. None of the 30 with real servers broke.

| Seed | Breach | By |
|---|---|---|
| 501778 | 56 frames were kept after their expiry. | [O365](bugs/O365-a-close-just-after-the-clocks-were-set.md), which is fixed |
| 500535 and 501704, episodes | 20 frames each were kept after their expiry. | As 400473: a close that was answered with 503 was lost with the only folder that had it. Both pass if another half hour goes by. |
| 501627, episodes and redundant | 5 frames were destroyed on a keeper, and the oracle knows no order for that. | The same limit, as [O348](bugs/O348-a-pause-across-a-blind-opening.md) leaves it with two proxies |

In 501627 a cut-off proxy closed a meeting and opened the next, and answered both with 503. The first meeting's hours then ran out. The gateway and the other proxy closed it, and erased the 0.8 s that
the nodes had recorded beyond them. To the oracle that sound is the next meeting's, of which nobody in reach knew. Only withholding it would put a person's verdict at the end of every meeting that its hours close.

The run was not repeated after O365's fix. With it, 501778 passes. `test_safeguards.py` was run before and after it: a scripted story fails without each of the 29 rules. The search for drawn stories that do was not repeated.

## After O365

The same mix, from seed 600000 in memory, and 620000 to 620029 with real servers. These seeds too were written first.
Time allowed 595 of them, on 4c7634eb, with all 30 real ones. **Three broke.**

| Seed | Breach | By |
|---|---|---|
| 600030, episodes and redundant | 20 frames were kept after their expiry. | As 500535 |
| 600333, episodes and redundant | 5 frames were destroyed on a keeper. | By its steps, as 501627 |
| 600288, redundant | 146 frames were kept after a close that was answered with 200. | [O366](bugs/O366-a-close-whose-giver-lost-its-folder.md), since fixed for this story |

After [SB1](bugs/SB1-what-a-stolen-gateway-can-still-destroy.md)'s and [ZL1](bugs/ZL1-a-standing-close-closes-a-later-meeting.md)'s fixes, 140 fresh stories were played: plain ones from seed 972000, and with two proxies from 973000, 974000 (episodes) and 975000 (answers).
One broke a promise, as it does without those fixes: [DS1](bugs/DS1-a-deletion-shrinks.md).
