# KU20: With 100 listeners, one failure became a chain of takeovers

State: open

Found by: a tester of the mirror

**How it showed.** A saturated gateway lost its power. Two more takeovers followed in 12 s, and the listeners were closed. No data was wrong.

**Cause.** Beats then came from a Python thread, so a busy leader looked dead ([TW2](TW2-takeovers-on-a-busy-host.md)). They now come from a native one, but this was not played again.

**Left to try.** Play it again.

**Test.** None. Nothing is known that brings it about every time.
