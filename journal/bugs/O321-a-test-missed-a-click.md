# O321: A test of the technician's page missed a click on a busy machine

State: fixed

Found by: a run of the tests on overloaded cores.

**How it showed.** `test_page.py` clicked a node, and the page still said "Click a node to inspect it."

**Cause.** The page hides the room when its status is over 4 s old, as it must. On a starved machine that happened between the test's aim and the release of its mouse. With three browsers and 12 busy loops on one core, 5 of 50 clicks were lost, each in that way.

**Fix.** The page hides nothing that is being pressed, and never a talker's name field. An earlier fix, in which the tests' own mouse aimed again, went with that driver.

**Test.** `tests/proxy/test_room_page.py::test_a_click_counts_though_the_status_goes_stale_between_its_press_and_its_release`

**Cost.** None.
