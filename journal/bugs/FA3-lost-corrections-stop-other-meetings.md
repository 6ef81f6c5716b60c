# FA3: A refused hour of texts stops other meetings' erasures, and the search

State: open

Found by: a tester of [the catalogue of texts](../catalogued-texts.md), which caused it

**How it showed.** On real processes, a shared store lost an hour's texts, in which only one meeting had corrections. The erasure of a talker in another meeting was then "noted, and waits" at each try, and every frame stayed in the archive (P62).
From then on, that meeting's sound could not be exported. Its transcript was refused too, and so was the whole of a search that found it.
The same happened with one server off and another restarted. Each showed in two runs of two. The first did not without corrections, nor the second at 7da82d50.

**Cause.** `texts.read` refuses a whole hour, though each missed correction has its sources. `archive_reader._reassigned` needs the texts before anything is erased. One meeting's failure ends `_search`.

**Fix to try.** Refuse only for missed corrections that reach into the span that is asked for. Let an erasure take what it can without the texts, and stay owed for the rest. Let a search pass over such a meeting, and say that it is not whole.

**Test.** `tests/archive/test_others_lost_corrections.py::test_a_later_meeting_of_the_same_hour_can_be_read` is a strict expected failure. It covers only the first cause.
