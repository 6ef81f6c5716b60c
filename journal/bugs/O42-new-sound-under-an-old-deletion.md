# O42, N103: New sound with an old date falls under an old deletion

State: fixed

Found by: its developer, while mending O40.

**How it showed.** As in [O40](O40-an-expiry-takes-new-sound-by-its-date.md), on virtual time, after `archive delete --all`. The new frames were published, never called saved, and erased. A deleted meeting does the same to sound that is dated within it, as in seed 90203 of [the stories](../life.md), and so does an erased pause, as in seeds 91805 and 93087.

**Cause.** A tombstone names sound by its date. A gateway dates nothing under one that it knows of, but it knew of them only from the archive.

**Fix.** [Orders as facts](../orders.md). A new gateway's sound is a new take, which no earlier order names, whatever its date. Keeping the last order's date on every disk had only narrowed it.

**Test.** `tests/gateway/test_expiry.py::test_a_gateway_that_boots_with_an_old_date_puts_no_new_sound_under_a_deletion`, and `tests/life/test_wrong_dates.py::test_new_sound_that_is_dated_under_an_old_erasure_is_kept`.

**Cost.** Format 3.
