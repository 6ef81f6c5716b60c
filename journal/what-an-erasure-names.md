*Current.*

# What an erasure names

**The problem.** Five places worked out what an erasure takes, and the previews were a sixth. Eleven bugs lay between them. The worst, [KU1](bugs/KU1-erasing-a-remark-destroyed-its-talker.md), destroyed another person's saved speech in plain use.

**The choice.** `orders/erasing.py` turns a request into an `Erasure`: the streams that go, and those in doubt. The order writes that as facts, and the preview gives it to the same search. No fact has a new form.

The moments cannot be in that answer, since only the sound shows them, and some of it may not be saved yet. So a test holds the two together: it draws meetings with mutes, takeovers, remarks, links and merges, gives two orders, and compares the frames that left the disks with the previews.

## When the room track goes

| Option | An order that names no stream, and verdicts to erase | Decisions for a person | |
|---|---|---|---|
| With each fact that names a plan id, in its span, as before | The track from before the first stream stays | One for each stream | [RC2](bugs/RC2-the-room-track-outlived-an-erasure.md) |
| Withhold it while any stream is in doubt, and destroy it at the first verdict | It goes | One more, or a cover that ends with other doubts, which the last release would not know | Not built |
| Name the track's plan id in the order | It goes | The same | Not built: a proxy of 0.5.0 that ran the search would spare no remark |
| **With the order** | It goes | The same | Chosen |

The track has every voice, so which streams are the talker's has no bearing on it. Its loss is certain once somebody is to be erased. The cost is that it is gone even if a person then keeps every stream.

Remarks in the track are spared by comparing voices, and an order that names no stream had none. So its search now takes a voice from each run that it puts in doubt, and a remark is cleared only if it is unlike them all.
That let the verdicts stop comparing voices, which was the cause of [RC5](bugs/RC5-a-verdict-doubted-the-previous-speaker.md). The other cure, to have each verdict read the whole meeting, would have cost a reading for each doubt.

## Wrong guesses

- **That the first twelve drawn meetings were enough.** They passed. Of 120 more, one did not: an order that named one run of a plan id destroyed three other talkers' streams, which no preview had listed.
  Its search had read the same plan id's run from before the mute, since a take's extent begins with its page, and took all between the two for missing speech. 0.5.0 does the same. A search is now told which runs it must leave.
- **That checking a verdict against fresh facts was enough** for [AX4](bugs/AX4-an-erase-after-a-confirmed-keep.md). Two verdicts that cross have both read before either writes. An Erase now announces itself first.
- **That the page was safe.** It named every stream of a talker who was not `is_guessed`, and so destroyed the remarks that only a link had given them.

## What is left

An order is not bound to its preview. Speech between the two, in an open meeting, goes too. A stream that is linked between the two is only withheld, but one that staff merge between a command's preview and its `--yes` goes, unless `--streams` is given.
