# Who may take an order

Current. Any proxy took any order on what it last knew, and the facts were merged later. Testers showed on real processes that one proxy,
paused for 9 s or cut off, was enough to destroy a saved meeting, share the wrong one, or switch microphones on after a refusal (AC1 to AC9, AC13, AC16).
[The internals](../docs/internals/orders.md) give the rule that replaced this: only what stops or hides is taken on old knowledge.

## Options

| Option | Outcome |
|---|---|
| Merge better, with version vectors for settings | Not built. No merge can tell what `latest` meant, or take back a refusal. |
| Every other order needs two archive servers | Too strict: an outage of the archive would stop staff from naming talkers and routing channels. Those need any one holder. |
| Those servers must have kept their disks | After a power cut with one server dead, neither can show that, and nothing could ever be erased. The gateway may second them. |
| After a start, tokens wait for the archive itself | Built, and it shut every listener out at a mere restart in an outage. A gateway that has read the archive now counts too. |
| A stop that surely came before an unmute does not end it | Not built. A standby would obey the stop before it had the proof, and its nodes would be off while the leader called the room open. So the stop ends it, withholds nothing, and the order is given again. |

## What it costs

Nothing can be opened or unmuted with no gateway. Nothing can be erased, shared or retained otherwise with no archive, so an erasure no longer hides
sound during such an outage. With standbys and any one machine dead, a meeting is still opened, muted, closed and deleted (`tests/life/test_told.py`).
Ledgers have no new kind of fact: keys and expiries are notes.

The code that merges crossed orders stays. A fault can begin just after a proxy has asked, each side of a split has a leader, and stored ledgers have such
orders. Its tests stay too, with the check switched off (`blindly`, in `tests/proxy/knowledge.py`).

## Why the stories had missed these

Their operator caught up and looked before each order, named meetings by id, asked one proxy with no key, and never changed a retention, a privacy or a token.
Their oracle took every 503 for an order that stands. `tests/life/answers.py` has a person who does none of that: they use the real client, with lost answers
and late repeats, and the oracle goes only by what they were told. At 7da82d50, 9 of its first 24 stories fail: a destroyed meeting, a refused opening that is
held, a private meeting that is public, the wrong `latest`, and a lost unmute. It draws no splits, pauses or wrong dates.
With the new rule, 3 of 200 found sound withheld from just before a late stop. Its floor had been placed by a clock's age from the archive, which was behind,
and only the last order was placed again when a gateway gave the true age. Now the last few of each such meeting are.

## Wrong guesses

A tester broke the first version in five ways, FO1 to FO5. Making a start wait let it overtake a later stop. A second order to listen is not free, since it
begins a new take. And two archive servers are not enough to confirm a revocation while a proxy serves on a gateway's word alone.
The stories then showed (seed 770038) that an unmute must also count from its arrival when its giver weighs a stop that it had missed.

## The second pass

The same mistake was in several places: an order was confirmed by one set of holders, and a proxy answered on the word of another.
So reading `latest`, or denying an id, needs the gateway (OR7, GO4). Confirming an opening only with the archive would have done too, but then no meeting could be opened in its outage.
The 3 s for which a word lasts are a lease, so a revocation's answer waits them out (WK8), and the copier and the codes keep to it too (GO2, GO3).

| Run | Result |
|---|---|
| `--answers --redundant` at 7da82d50, seeds 820000 to 820039, with any 503 taken to stand | 14 fail: 5 destroy sound, 4 mean the wrong meeting, 2 shorten a retention, 2 obey a refused start, and 1 withholds. |
| The same at 92963b18, 400 seeds from 810000 | 3 fail: OR7, one that passes since OR6's fix, and a tie. |
| With those two mended, 400 from 811000 | 1 fails, in a close's answer (OR7). |
| d34d0ecd without GO5's fix, 2,000 from 830000, in one run | None fails. They saved 369,016 frames, and destroyed 185,764 by order. |
| A tester's record of random orders on real processes, 120 s each, with kills, pauses and cuts | Clean at the first try: seeds 201 to 205, and 211 to 215 with a standby and restored folders. |
| Each of six machines dead in turn, with two proxies and a standby | A meeting is opened, muted, closed and deleted. A dead node leaves the stops unconfirmed, and a dead server unswept, and the commands say so. |
| 36 planted bugs: those of mutes, tokens, destroying and answers, and two of keepers | 3 survived. One's test was failing anyway in that copy, one's was not on its part's list, and one test of WK1 was too weak. Each is caught now. |
| A mute until six nodes have confirmed it; medians of 20, alternately, on a busy machine | 129, 128 and 127 ms at 7da82d50, and 134, 142 and 143 ms at d34d0ecd. The worst were 481 and 308 ms. |

The tie was a mute at a cut-off proxy, and an unmute at the other a few milliseconds later. No clock can order those, so the stop wins. The oracle now allows that within 0.1 s.

## The finds' own scripts, again

The 26 scripts of AC1 to AC16, OR1 to OR5, WK1, WK2 and WK28 to WK30 ran on real processes, three venues at a time on three cores. The code changed meanwhile, from the first fix of UK1 to 360a893b.
Three runs of each were planned, and there was time for fewer. **No run showed its bug.** Each control held once. No variant, such as AC13's `--kill`, was run.

| Runs that held | Scripts |
|--:|---|
| 3 | AC14 |
| 2 | AC1 to AC4, AC10 to AC13, AC16, OR5 |
| 1 | AC5 to AC9, AC15, OR1 to OR4, WK1, WK2, WK28 to WK30 |

- AC8 and AC16 now open their meeting with `poster`.
- WK30 gives its own gateway `--no-tls`, and takes out the `--trust` that the rig now adds. OR1 takes a 503 with `stands` for an erasure, since a nameless remark is in doubt. Each failed in its set-up once before that.
- AC15 waits until the erasure has ended. Its first two runs and first control are not counted: they were answered "saving has yet to catch up", and looked before anything was erased. Then the named stream went from 153 frames to 0, and the other kept its 160.
- AC2's first control failed in its set-up: the meeting had expired before the command arrived. It was run again unchanged.
- The scripts of UK1, UK2, UK3 and UK5 each ran once after their fix, without controls, and held.

Of the stories with `--answers --redundant`, a run of 100 from 940000 at 5c8a8a66 ran out of time. It had found [OR14](bugs/OR14-a-carried-stop-had-an-old-floor.md).
At 360a893b, none of 80 from 941000 fails. They saved 15,848 frames, and destroyed 6,904 by order. The run of 2,000 was not repeated.

## The last runs

These were at ce04dbde, before the fixes of YO1 to YO3 and YO5, side by side on three cores of a busy machine. Each seed was played once.

| Run | Result |
|---|---|
| Stories with `--answers --redundant`, 2,000 from 5400000 | **Stopped after the first 500,** to free the cores. None of those fails. They saved 93,956 frames, and destroyed 48,804 by order. |
| The record of random orders on real processes, 120 s each, with kills, pauses and cuts: seeds 5431 to 5435 | Clean |
| The same with a standby, restored proxy folders and splits: seeds 5421 to 5425 | Four are clean. In 5423 clients got 72 frames from after a close. |
| Without splits, on the code just before: seed 5411 | Clean |

5423's close was given in a split, on the side without the leader, and the other side went on until the heal. The checker was written without splits, and takes every 200 for confirmed.
That answer took the 0.7 s after which it names the nodes that have not confirmed, but its body was not kept. The deleted meeting's sound of that time was in doubt at the end.

The scripts of HO1, HO4, HO5, XK1 and XO6 each held once after their fix, without controls. The first three had each shown their bug once just before.
The scripts of YO1, YO2, YO3 and YO5 each held once after theirs, and those of HO1 and HO5 held again.
Then, at 2536adb4, one of 200 stories from 5410000 failed: [OR15](bugs/OR15-a-close-misses-an-opening-of-just-before.md). They saved 36,312 frames, and destroyed 16,904 by order.
