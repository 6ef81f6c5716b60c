# O60: Full servers kept the old copies beside the erased ones, and could not finish erasing

State: fixed

Found by: a test of B11's fix, which failed by chance.

**How it showed.** On full servers, `archive delete --stream` exited with 2, and did so again when it was repeated. The stream could not be read, but stayed on the disks.
It happened in 2 of 30 runs with real servers, and in none of 90 after the fix.

**Cause.** A page's erased copies were all written before any old one was removed. A server that refused one of them then kept every old copy of that page, so erasing had filled it further.

**Fix.** Each old copy goes as soon as its server has the erased one. A command's sweep makes a second pass for what was refused before there was room.

**Test.** `tests/archive/test_union.py::test_nearly_full_servers_finish_erasing_a_stream_wherever_they_run_out_of_room`

**Cost.** A deletion that cannot finish takes up to twice as long to say so.
