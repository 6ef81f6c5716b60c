# SB1: What a stolen gateway can still destroy

State: partly fixed

Found by: the second reader of [KN7](KN7-a-gateways-secrets-destroy-its-room.md)'s fix. Before that fix a thief could destroy everything, so none of this is new.

[The decision](../only-a-seal-destroys.md#what-a-thief-could-take-back) has the options for each part.

## An earlier retention came back: fixed

**How it showed.** A room's retention was an hour, and was then made a year. A thief overwrote the room's document on all three servers with its earlier version, seal and all.
A proxy with an empty folder read that, and destroyed all ten frames of the day before.

**Cause.** A seal shows that an order was given, and not that it is the last.

**Fix.** Whoever has the archive's token also stores each sealed retention under a subject that no gateway can write. Every reader merges that.

**Test.** `tests/archive/test_overwritten_orders.py`

## Sound after a missed stop: fixed

**How it showed.** A gateway missed a mute and the unmute, and said where the unmute lay in its take. After the meeting was saved, a thief asked for the whole take to be erased. The proxy sealed all that followed the mute.
The same request destroyed sound that a person had kept. And by moving the place of a missed meeting, a thief could have that go with another meeting's deletion.

**Cause.** `orders/countersigning.py` went only by the end of the take's own order, however late a request came.

**Fix.** A proxy notes those places under its seal as soon as it learns of them (`orders/spared.py`), and the notes are guarded as retentions are. No erasure, placement or other meeting's deletion passes them.

**Test.** `tests/life/test_forged_facts.py`. One of its stories also showed that a doubt of a clock could never be kept if its sound was the next meeting's. That is mended too.

## A wider erasure: partly fixed

**How it shows.** A person erases a talker. Before that, a thief has added frames in which that talker speaks while another does. The search destroys those moments in every stream.

**Fixed.** A thief could do the same with one fact, which said that an earlier search had found the talker to speak throughout. Only a sealed one now counts.

**What is left.** False frames, and by reading also a false takeover, which makes a stream seem longer. They reach only the meeting in which a person erases a talker.
A proxy would have to seal a list of the meeting's segments when it calls that saved, and let a search destroy only by those. That was not built.

**Test.** The strict expected failure `test_nor_a_frame_that_was_added_after_the_meeting_was_saved`, in the same file.

**What no seal closes.** A thief who has the gateway during the meeting is its only witness.

## A server that is upgraded late

This was found by reading, and has not been shown. A server seals every fact that it has about a second after its first start on this version, and a proxy may write to it meanwhile.
So a server that was off until after a theft may be given the thief's facts, and seal them.
