# PA17: The death of one of two proxies raises no alarm

State: open

Found by: a tester of the pages, in a browser

**How it showed.** The other proxy's page said "All is well", and its header's links led to the dead one.

**Cause.** No alarm looks at the other proxies.

**Left to try.** Let each proxy watch those of `--proxies`, and raise an alarm.

**Test.** None yet. No part of the proxy watches the others, so there is nothing to drive.
