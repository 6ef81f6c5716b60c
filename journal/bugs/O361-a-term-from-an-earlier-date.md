# O361: A gateway that started with an earlier date let a deletion destroy the next meeting's sound

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), with `--episodes`

**How it showed.** Seed 400051. A gateway missed a close and the next opening, and died. A person kept what it had recorded of the next meeting.
After a power cut every date was a day behind, and a gateway started with no trace of the last term. It ended the next meeting.
Deleting the first then destroyed the 20 kept frames. In a script, deleting the next one instead left them served.

**Cause.** A meeting that had ended in a term with a lower number was taken to be from before the take, so none of the take could be its.
But a term's number comes from the date, if the last term is not known. That undid the fix of [O341](O341-kept-sound-of-the-next-meeting.md).

**Fix.** The terms' order no longer says how much kept sound a deletion or an erasure may destroy. In what is withheld, a floor on the take's own clock outweighs it.
If the opening has no floor there, the terms still say which meeting came next, and so whose deletion puts kept sound in doubt again.

**Test.** `tests/life/test_wrong_dates.py::test_a_gateway_that_starts_with_an_earlier_date_does_not_reorder_two_meetings`.
