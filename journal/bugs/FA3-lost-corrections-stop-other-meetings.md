# FA3: A refused hour of texts stopped other meetings' erasures, and the search

State: fixed

Found by: a tester of [the catalogue of texts](../catalogued-texts.md), which caused it

**How it showed.** A shared store lost one meeting's corrections. Another meeting of that hour could then be neither read nor exported, its talker's erasure waited, and every search got 503.

**Cause.** A reading was refused by the hour, though each missed stub names its sound. One refusal ended a search.

**Fix.** Only a missed correction that reaches into the span refuses a reading. A search passes over a meeting that is refused, and says that it is not whole.

**Cost.** While one server is off and another has restarted, a talker's erasure still waits, with the sound withheld. The silent server may alone know that staff gave a line to somebody else, and that sound must not be destroyed.

**Test.** `tests/archive/test_others_lost_corrections.py`, `tests/proxy/test_search_past_a_refusal.py`

**Rerun.** The tester's script held twice. With one server off and another restarted, the search now answers, but the script still fails, since it wants the transcript and the erasure too.
