# O224: A talker who came and went in an outage was in no stream if their birth was dated to before it

State: fixed

Found by: [the explorer](../explorer.md), with brief seed 802047, which fails at b58c6861 too.

**How it showed.** The coordinator paused as the gateway died. A talker was found afterwards, and left before the next gateway led. Every node told it of them, and it fetched nothing.

**Cause.** Their birth was dated to the start of the blind spell, 0.4 s before the gateway's absence, and only a stream that was born in an absence was fetched.

**Fix.** So is one that was born up to 3 s before, unless the gateway knows of it already.

**Test.** `tests/gateway/test_owed_sound.py::test_a_talker_who_came_and_went_in_an_outage_has_a_stream_though_its_birth_is_dated_to_just_before`.

**Cost.** If the gateway hears of such a stream before it learns that its predecessor had it, that sound may come twice.
