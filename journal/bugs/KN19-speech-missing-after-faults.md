# KN19: Some speech was in no stream after several faults

State: open

Also: KN33

Found by: [the independent check of the promises](../promise-checks.md), with the seeds 910001 and 960002.

**How it showed.** Living nodes had eight stretches of up to 10.3 s, and one of 88 s, that no stream had.

**Cause.** Not traced. Both runs were short of processors, and the second ended while its outage was still being fetched.

KN33 is of the same kind: the explorer's lasting seed 103395 failed and was never played again, and some 30 long schedules were stopped unjudged ([the explorer](../explorer.md)).

**Next.** Run both again on free cores, with a calm end, now that [such speech is owed](../owed-speech.md). That has not been done. The second run ended as those of [O221](O221-a-run-that-ends-just-after-a-long-outage.md) do, whose expected failure stands for it. No test shows the first, or KN33.
