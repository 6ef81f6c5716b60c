*Current, except that no fault is softened any more, and the quorum log is gone: see [audit-0.4.md](audit-0.4.md).*

# The explorer, with faults that last

## The problem
300 fresh schedules passed at 0.2, and a search by hand then found 21 faults. The schedules were ten seconds long, every
fault healed, the archive was a list that could not lag or rot, and nothing asked whether saving ever resumed.

## What changed
- `lab/fuzz/lasting.py` draws one to three stories: nodes dead for good or away, a gateway away or dead beside a standby,
  a blackout, a server or the whole archive away, a rollback, a stale quorum, rot, a liar. Up to three brief faults land
  near their edges. An outage lasts 10 s times a Pareto draw, up to 20 minutes for the gateway or the whole archive and
  two hours for nodes or one server. A schedule averages about a minute, and costs about 7 CPU-seconds.
- The archive on virtual time is the real quorum log and scrub, on three disks in memory. An exchange takes no time
  there, so races inside one are left to `tests/archive/test_quorum.py`.
- Liveness has stated bounds ([docs/internals/saving.md](../docs/internals/saving.md#how-this-is-tested)).
- The limits of the fault model are code (`fault_model.py`). About one fault in 16 would pass them, and becomes a short
  pause. **Nothing beyond them is explored**, so neither is what the system says there.

## Can it fail?
At first it could not see the very fault that it was built for. With the refusal of a stale log taken out, 0 of 10
schedules with three archive faults failed: the keepers restored the frames. With vetting taken out, 0 of 10 with a liar
failed. It now requires a repeated `saved` to be identical, and the liar forges plans, beacons and frames. Then 6 of 14
and 10 of 13 failed.

## Every run
Virtual time. Each row is fresh seeds, after the fixes for the rows above it, unless it says otherwise.

| Kind | Seeds | Failed | What they were |
|---|---|---|---|
| lasting | 0-29 | 5 | Epochs fell and streams ended twice after rollbacks; the nodes' word for the position was trusted too far. One was the explorer's client not resuming. |
| lasting | 0-299 | 12 | Two standbys outbid each other while the archive was away; a replaced gateway never learned of it; audio was lost after 120 s (the nodes had no spool yet); a stream born during an absence was misdated. In three the explorer's new bound did not allow for the 120 s that a silent node is waited for. |
| brief | 0-399 | 1 | The model missed that a rolled-back log needs nodes that can be heard. |
| lasting | 1000-1599 | 9 | The journal expired before the backlog was saved; audio from before a node had room time was not spooled; a time master woke from 18 minutes and stepped the room; 200 `groups` queued. Three were holes in mid-log on every server, now a stated limit. Two were the explorer counting an old stream against recovery. |
| brief | 3043, 3053, 3116 | 3 | Reported from another run: a crash of the model; a gateway fenced by a dead successor stayed for ever; the last passed once the model knew of holes in mid-log. |
| lasting | 2000-2599 | 0 | |
| brief | 4000-5999 | 0 | |
| lasting | 10000-10699 | 1 | With the stricter check: two half-refilled servers had votes. |
| brief | 11000-12999 | 1 | Beyond the model, which dated a rival's takeover too early. Frames were lost, with the alarm `stream_diverged`. |
| lasting | 20000-20449 | 1 | A gateway that had seen the room's log began another on two wiped servers. Two were stopped unfinished after 35 minutes, probably 20058 and 20070, the longest; a hang is not ruled out. |
| lasting, at fe86163 | 100000-104999 | 8 | Three began a second log on two wiped servers after a blackout; a gateway with a journal no longer may. Two gateways that both insisted outbid each other while the archive was away. A stream went on across two time bases under 250 ms apart. Two were beyond the model, which had let them through: a power cut after a rival with no journal, and keepers paused after a rollback of all three servers. In that last, saved frames were chosen anew; such a stream should now end, with an alarm, but no test covers that. **Seed 103395 is open.** |
| brief, at fe86163, beside the row above | 110000-111999 | 1 | The same rival with no journal. |
| brief, at 1a83a1e | 120000-121499 | 0 | |
| lasting, at 1a83a1e | 130000-130399 | 0 | |
| lasting, at 6924701 | 140000-140499 | 0 | |

Of the 5,000, 57 had an outage of over ten minutes and 5 of over an hour. In about one in 50, saving stopped with
`archive_stale` until a server that was dead for good was brought back. Eight of the nine seeds that failed at fe86163
pass now, three of them only because the model no longer strikes that fault.

**No run of 5,000 has yet passed whole.** Seed 103395 cuts the coordinator off for two hours, and takes 20 minutes to play.
Its breach was not kept, and it has not been played again. Look first at room time: when a partition heals, the surer of
two masters prevails, however far they have drifted apart.

## After the testers' fixes

At 459704e, 200 brief schedules from seed 790000, 60 lasting ones from 791000 and 60 splits from 792000 broke no promise. That is far short of 2,500 of each.

## With a stream for each talker

Since 303dcc55 `speech_missing` asks for as many streams as there are talkers, and since aa7178c0 a room with a standby is also played without the proxy's word.
The first two rows have neither check, and the others have both. The drafts were the commits from 55bc70bb on, before they were rebased, with the fixes for the rows above.

| Commit | Kind | Seeds | Played | Failed |
|---|---|---|--:|---|
| 7ca1e0c2 | brief | 793000-793356 | 357 | None. |
| 7ca1e0c2 | lasting | 796000-796354 | 352 | 796183 is [O121](bugs/O121-a-talker-among-nodes-never-heard.md), and 796159 is [O122](bugs/O122-a-long-outage-dated-by-an-earlier-time-base.md). |
| A draft of e7f393dc | brief | 793400-793522 | 123 | 793460 and 793486 are [O123](bugs/O123-a-talker-who-left-as-the-gateway-returned.md). |
| A draft of e7f393dc | lasting; splits | 796400-796457; 799000-799028 | 57; 29 | None. |
| Two drafts of a71bbf82 | brief | 793600-793763, 793900-794011 | 276 | 793915 and 793944 are the rest of O123. |
| Two drafts of a71bbf82 | lasting; splits | 796500-796580, 796600-796653; 799100-799139, 799200-799225 | 130; 66 | None. |
| 53514c2f | brief | 794100-794389 | 290 | None. |

That is 1,046 brief schedules, 539 lasting ones and 95 splits, which is still short of 2,500 of each. Nine lasting ones were stopped unjudged when their runs ended: 796322, 796352, 796353, 796449, 796572, 796576, 796578, 796645 and 796649.
At 53514c2f brief seed 700756 and lasting seed 710802 pass, and so do the seeds that had failed, but for 796159, which was played only on a draft with its fix and passed there.

## With no more time on a gateway's word

The explorer no longer waits while a gateway says that sound is owed ([O221](bugs/O221-a-run-that-ends-just-after-a-long-outage.md)). Only the rows of b58c6861 were played with that wait.

| Commit | Kind | Seeds | Played | Failed |
|---|---|---|--:|---|
| b58c6861 | brief | 800000-800199 | 200 | 800000 is [O220](bugs/O220-a-talker-in-another-time-base.md). |
| b58c6861 | lasting | 810000-810049 | 50 | 810041, below. |
| Three drafts of 85d32f5d | brief | 800200-800899 | 700 | 800568 is [O222](bugs/O222-a-talker-who-left-after-a-blind-spell.md). |
| The same drafts | lasting | 810050-810079, 810090-810129 | 70 | None. |
| aec41dbf | brief; lasting | 801000-801199; 811000-811034 | 200; 35 | None. |
| aec41dbf, with each term's survey held up for 4 s | brief | 802000-802049, 802100-802149 | 100 | 802047 is [O224](bugs/O224-a-birth-dated-to-before-an-outage.md), and fails with no such delay too. |
| de5871ae | brief; lasting | 803000-803099; 812000-812023 | 100; 24 | None. |

That is 1,300 brief schedules and 179 lasting ones, which is short of 2,500 of each. Three runs were stopped unjudged: 810080-810089, 811035-811039 and 812024-812027.

**Seed 810041 is not mended:** it is [O311](bugs/O311-more-talkers-than-nodes.md). One node was alone for 50 s, and the scripted tracker gave it three talkers. Two had empty groups, and so no streams.
The other's stream has that node's sound for the whole of that time, and a second stream could have had only the same.
