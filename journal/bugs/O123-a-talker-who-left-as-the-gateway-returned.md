# O123: A talker who began in an outage, and left just as the gateway returned, was in no stream

State: fixed

Found by: [the explorer](../explorer.md), with brief seed 793460, once it asked for a stream for each talker ([L13](L13-what-the-checkers-did-not-see.md)).

**How it showed.** A talker spoke for 4.6 s while the gateway was away, and the plans ended their stream 0.5 s after it had come to lead. None of it was fetched, and nothing said so. It could have been any length.

**Cause.** A stream that was born out of range is begun only once it has stayed in the plan for 1.5 s. Nodes did not remember one that ended in that time, since a gateway was there.

**Fix.** Nodes also remember a stream that has been in their plans for 1.5 s, and ends before the announcement's `unbegun_from_slot` has passed its birth, and the gateway fetches one that was born in its absence, whenever it ended.
A stream that is dated back to a blind spell counts as unbegun too, so a stop or a takeover in its 1.5 s no longer loses it (seeds 793915 and 793944).

**Test.** `tests/gateway/test_outages.py::test_a_talker_who_began_in_an_outage_and_leaves_just_as_it_ends_is_fetched_once`, and the one after it.

**Cost.** If the nodes were split too while the gateway was away, a duplicate that the merging of their plans ends is now fetched, so that speech comes twice.
