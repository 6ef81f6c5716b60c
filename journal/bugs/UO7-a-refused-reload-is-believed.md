# UO7: One refused reload left an archive server full with its disk free

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** A certificate was replaced some seconds before its key, just as the supervisor raised NATS's limit. Saving later stopped with 187 MB of 240 free.

**Cause.** NATS refused the whole reload, and the supervisor never asked.

**Fix.** It asks when the settings were loaded, and reloads until that has changed.

**Cost.** One more local request a second.

**Test.** `tests/archive/test_store_settings.py::test_a_reload_that_nats_refuses_is_tried_again`
