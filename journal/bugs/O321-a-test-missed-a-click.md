# O321: A test of the technician's page missed a click on a busy machine

State: fixed

Found by: a run of the tests on overloaded cores.

**How it showed.** `test_page.py` clicked a node, and the page still said "Click a node to inspect it."

**Cause.** The page hides the room when its status is over 4 s old, as it must. On a starved machine that happened between the test's aim and the release of its mouse. With three browsers and 12 busy loops on one core, 5 of 50 clicks were lost, each in that way.

**Fix.** The tests' mouse notices that its element has been hidden under it, keeps the rest of that click from the page, and aims again. Their keyboard does the like. A click that the page loses in any other way still fails the test.

**Test.** `tests/proxy/test_browser.py`

**Cost.** None.
