# X85: Screens show a phrase twice after every proxy and archive server has died

State: fixed

Found by: [the check of the promises](../promise-checks.md#the-new-checks-at-4a9b6ce4), seed 960103.

**How it showed.** Both proxies were killed just as some lines were finished, and the whole archive 4 s later. The proxies came back first, and that sound was read again. When the archive returned, both screens showed both readings of four lines,
until they moved to the other proxy 85 s later. The transcript has one reading.

**Cause.** Read from the code, and not confirmed: `CaptionBoard._take_the_recalled` compares stored lines with those that it shows only by id, where `add` also compares their sound.

**Fix.** It compares their sound too. That seed was not played again, since real processes do not repeat its timing.

**Test.** `tests/proxy/test_readings.py::test_a_screen_has_one_reading_of_what_it_recalls`
