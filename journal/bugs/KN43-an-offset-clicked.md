# KN43: A recorder's offset clicked at the ends of `separate`'s sound

State: fixed

Found by: a reading of the journal, at 7da82d50

**How it showed.** An offset was a step wherever a recording began or ended, and stayed in sound that was not separated.

**Cause.** Only the filter took it out.

**Fix.** It is taken out as a recording is read, if most blocks have it. At first any mean was, which cost gain after a faint second.
Two more leads were not reproduced. No NaN reaches the filter: files have theirs zeroed, and both calls refuse it. A first half second that was 80 dB too loud left all 36 seconds right, at the same median of 19.3 dB.

**Cost.** None.

**Test.** `tests/offline/test_library.py::test_nor_does_it_click_where_the_recordings_begin_and_end`
