# ST6: After an outage, an erasure withholds everybody's speech for a minute or more

State: open

Found by: [the independent check of the promises](../promise-checks.md#seeds-581003-to-581005), in four of six rooms with an erasure.

**How it showed.** The proxy said "saving has yet to catch up" for 40 to 100 s. Meanwhile clients lacked the other talkers' frames of the outage. The runs ended before the doubts were settled. Nothing was lost or served wrongly.

**Cause.** A search takes whatever the archive lacks for the talker's speech, so it waits until the gateway owes nothing from before the order. Two of those rooms' faults were replayed in a stubbed room.
There the second look went through blind time at about a second each second. A stream with a hole that only dead nodes could fill then held the search to the end of the run.

**Fix.** There was no time for one. The search could go through what is settled, and leave only the owed moments waiting.

**Test.** None shows it. A stubbed room with one jam, or with one outage and a rebooted coordinator, caught up within 15 s.
