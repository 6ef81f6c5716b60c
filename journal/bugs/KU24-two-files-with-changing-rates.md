# KU24: `separate` can fail where two files' rates both change

State: open

Found by: its developer

**How it showed.** Of 36 [random folders](../changing-rates.md), three had a device over half a millisecond out of step for 7 to 18 s of 40. In each, two files changed their rates partway.

**Cause.** The rates and lengths were right. Why those devices were not put in step was not traced.

**Left to try.** Warn when a fit is near its limit.

**Test.** None. The three folders were drawn, and no scripted case is known.
