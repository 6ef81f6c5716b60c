*Current.* It follows [stalls.md](stalls.md).

# Races in the tests of sites, power cuts and the lab

## The problem

CI's runs kept failing by one or two tests on the real clock, never the same ones. The tests of split sites, of power cuts and of the lab's real processes were read for races, and provoked.

Mere stalls and crowding found little. All 21 of those whole rooms passed with stalls of 0.2 to 0.9 s for 12% of the time, on a machine with a load of 100 to 300.
Of 134 tests of gateways and the lab, with stalls of 0.3 to 1.5 s for about 60% of the time, one failed. What paid was to repeat one short step, and to print every answer.

## The deletion on a full disk

Its test had once been told that there is no such meeting, and was eased with no cause seen.

**The 404 was the test's fault.** Each of its repeats had a new key. Under one key, none of over a hundred repeats got a 404.
With every answer printed, the deletion turned out to end in four ways:

| The answer | Seen | Cause | Now |
|---|---|---|---|
| 200 or 202 | Mostly | | |
| 503, "an erasure is noted, and waits", until the disk is freed | 4 times in about 16 | See below | The test takes it. The same key must get 200 or 202 once there is room. |
| 503, "some is only withheld", for good | Once | The meeting was still `saving` when the disk filled. The rest was fetched after the power cut, on a new clock and with another meeting behind it, so it was put in doubt, as [the internals](../docs/internals/orders.md#sound-is-named-by-its-take) say. | The test waits until it is saved. That takes 3 to 4 s, and the next meeting had given it about 5. |
| 503, "the archive does not answer", for good | 2 times, only after a second filling | The host makes its reserve anew only once a minute, so the disk had no byte free. That is the cost that [NS2](bugs/NS2-the-host-did-not-start-on-a-full-disk.md) names. | The test fills the disk in only one round. |

The third would have failed the test, eased or not.

In the second, three stuck archives were read. In each, the server that was listed had none of the meeting's talkers left. One archive had the deletion but no note of its sweep, and two had not yet taken the deletion itself.
In each, the last segment was one of 53 to 115 kB, among the other meeting's. So that backlog seems to have carried the servers further past their limit than a meeting of 40 frames frees.
The answer is true, and errs on the safe side. But in the one case that was watched for 90 s, the person was never told that it was done while the disk stayed full. Once it was freed, that took about 2 s.
**That is not mended.** NATS has one limit for sound and orders alike. Whether a meeting of real length can end so was not tried.

## The rest

| Where | The race | How it was found | Now |
|---|---|---|---|
| The judge of mutes | It gave an order 0.1 s to reach the proxy | With the proxy frozen for 0.4 s at a mute, it reported six frames as kept | Two pings follow each order, and their answer bounds when it was read. The same record then has no breach. |
| The probe for network namespaces | It failed in two of three workers, which then skipped all their tests. CI fails on such a skip. | Seven skips that nobody expected | Its host had no process, so Linux could remove it too early. See `tests/field/test_hosts.py`. |
| Malformed requests | The listener's first handshake raced with two hundred of them | Stalls | It connects first |
| History against the archive | History was cut off before the archive was read, and after 5 s of quiet, though a hole may wait for a minute | Reading | It is read on, and has that minute if it lacks something |
| A start in a split room | The network was healed and cut again in two steps, so packets sometimes crossed | Reading | One step |
| A hosted export | It had 90 s, and transcribes at the lowest priority. A 503 ended it. | Two failures at a load of 300; reading | It has 600 s, and a 503 is repeated |
| The lab's paused node | Any child that ended during the search raised an error | Reading | It is passed over |

The 76 frames that one loaded run lost before a close are in [KN18](bugs/KN18-sound-that-no-node-had-written.md#while-the-gateway-runs-but-is-behind). That loss breaks a promise, and is still open.

## Wrong guesses

- **That the proxy forgets a deletion's key with its meeting.** It does not.
- **That loop devices had run out,** when those tests skipped. All three workers had mounted theirs.
- **That a deletion can be asked to end while the disk is full.** That would have failed about one run in four.

## What is left

- Two stories ask for a live frame in the last 3 s before their close, and the lab's short runs for a talker within 12 or 20 s. A starved machine fails those.
- A proxy whose own handler held its loop up before it dated a mute would now be excused for that time by the judge.
