# KN39: A frozen browser never came back

State: closed, not reproduced

Found by: its developer, in one run of [phones.md](../phones.md).

**How it showed.** On cores that were 90% full, one Chromium sent nothing more after a freeze of 10 s. Another room called itself starved until its end.

**Cause.** Not known. The page has since been made to open its microphone again if that ends or falls silent (69df1f46).

**Fix.** None. A page was frozen a hundred times on busy cores, ten of them for 10 s, and sent sound again each time. That does not show that it is mended. The starved room was not played again.

**Test.** `tests/phones/test_page.py` freezes a page once, and ends its microphone.
