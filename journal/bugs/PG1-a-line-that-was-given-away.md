# PG1: Erasing a talker destroyed a line that staff had given to another

State: fixed

Found by: a tester of the pages

**How it showed.** A line of talker 2 was corrected to talker 1. Erasing talker 2 destroyed it.

**Cause.** The search looked only for lines that had been given to the talker.

**Fix.** It also looks for those given away, and puts their sound in doubt.

**Test.** `tests/proxy/test_named_streams.py`.
