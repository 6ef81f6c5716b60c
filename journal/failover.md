*Current.*

# When a head or the coordinator dies

The protocol is in [docs/internals/groups.md](../docs/internals/groups.md). This is why it has that shape. The gateway's
own failover is in [gateway-failover.md](replaced/gateway-failover.md).

## The coordinator: no vote

Each side of a partition has to carry on, so a majority cannot be asked for. Nor is one needed: two coordinators are
harmless if they cannot make the same epoch, and packing the author and a boot number into the epoch sees to that.
What is left is to make rivals settle quickly, and to settle the right way round.

| Who prevails | Why not, or why |
|---|---|
| The higher epoch | A cut-off group of three nodes makes epochs faster than the room does, and on healing would impose a plan made of three nodes. |
| Whoever hears more nodes | In a one-way partition the unheard coordinator hears everyone, and would keep its job and mint stream ids that nobody knows. |
| **Whoever more nodes say they follow** | Right in both cases, and it lags a heal by just long enough to decide it. Chosen. |

The first two were rejected on paper, by walking through `scenarios/partitions.toml`; only the third was built.

A successor has none of its predecessor's fingerprints, which are too large to send. It has their signatures, a few
hundred bytes each, and knows the talkers again from those. The outside audit found that this was the weak place: a
successor that doubted a signature founded a second stream for a talker, and the first went mute in mid-turn, breaking
the 1 dB promise about 95 times in two rooms. [grouping.md](replaced/grouping.md) has the cure.

## A head: a neighbour stands in

A head's model is several megabytes and takes seconds of speech to learn, so it cannot be sent, and a hot standby for
each group would double the room's largest cost. But every head already models every talker. So the nearest other
head emits the orphaned stream as well, while the group's new reference learns as understudy. The same mechanism moves
a head after a talker who has walked.

It has a price. The stand-in hears the reference over the radio, so a lost block costs it the frame, and its plain
frames carry the sender's coding noise. The second bit us: in 3 of 10 runs of `crashes`, runs of plain frames missed
the promise by 1 to 3 dB, because a node that had just rebooted into a busy room took speech for its noise floor.
For its first 12 s, such a reference now also ties its step to the block's own level.

**A wrong guess.** I assumed that a cold filter would be far worse than a warm one, as it was in the prototype. Once
heads were given the survey's direct paths ([filter.md](replaced/filter.md)), a cold head did about as well as a warm stand-in.
The stand-in stays because it has the signals in hand already and needs no first window, but it is now the first thing
I would try to remove.

## What a death costs

Until the next plan starts, the talker's frames are degraded, and a degraded frame in a lively room has some 15 times
the error of a filtered one. So the gain under faults is set by the time to notice and replan, not by relearning.

| `crashes`, virtual time | noticed after | plan starts after | degraded | gain, against 11.8 dB with no faults |
|---|---|---|---|---|
| first version, 10 seeds | 0.55 s | 3 slots | 2.5 to 3.4% | 7.1 to 9.9 dB |
| now | 0.42 s | 1 slot | see the README | see the README |

A plan needs so little notice because a slot's frame is made two slots later anyway, and a head that misses all three
announcements only makes frames that the gateway does without.
