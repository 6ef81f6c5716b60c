# O40: The room's retention erased new sound that had an old date

State: fixed

Found by: a tester of counted time, by reading.

**How it showed.** On virtual time, a meeting expired. The room then lost its power, and recorded with last year's date while the archive was away and no station remembered the time.
After another power cut, with the right date, the keepers and the journal erased those frames, and the archive never got them.

**Cause.** Stations were told to erase all that was dated before the last sound that had expired, whichever clock had dated it.

**Fix.** A gateway has one clock for its whole term, and every stream's id has its term. The archive notes how far each term's sound has expired, and stations erase only that.
Sound of any other term is stored, and counts as [stored late](Q31-late-sound-outlives-the-rooms-retention.md).

**Test.** `tests/gateway/test_expiry.py::test_new_sound_that_is_dated_before_sound_that_has_expired_is_saved`.

**Cost.** **Format:** a server's rules have the new field `expired_terms`, for the last 72. **Protocol:** an `Erase` can name a term; an older keeper ignores that, and releases the frames as usual.
Old sound of a term that the archive never had, or has forgotten, is now kept for one more retention, with the alarm of Q31.
