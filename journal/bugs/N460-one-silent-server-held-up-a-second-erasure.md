# N460: One silent server held up an erasure whose span had no sound

State: fixed

Found by: a tester of O203's fix, with real processes.

**How it showed.** With one server off and the other two sound, a talker was erased again after a mute. That got 503, and so did the meeting's export and every later erasure.

**Cause.** Since [O203](O203-a-search-with-a-server-silent.md), a search that found no page waited for any silent server.

**Fix.** It waits only if the others cannot vouch for that time.

**Test.** `tests/proxy/test_destroying.py::test_a_search_of_a_time_with_no_sound_waits_for_no_server_that_the_others_vouch_for`.

**Cost.** None.
