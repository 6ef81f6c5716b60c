# E6: The archive could not start under a folder named Büro

State: fixed

Found by: the review of 0b20f5c, in its part on crashes.

**How it showed.** The three servers restarted for ever, and nothing was saved.

**Cause.** Their settings had `\u00fc`, which NATS cannot parse.

**Fix.** The settings are written in the file system's own encoding.

**Test.** `tests/archive/test_supervisor.py::test_a_server_starts_in_a_folder_whose_name_is_not_ascii`

**Cost.** None.
