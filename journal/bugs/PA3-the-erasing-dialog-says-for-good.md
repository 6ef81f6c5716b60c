# PA3: The dialog did not say that an erased talker is recorded again

State: fixed

Found by: a tester of the pages, in a browser

**How it showed.** A talker was erased "for good", and spoke on. They came back as "Talker 1", with a file in the client's folder.

**Cause.** An erasure takes only the speech up to its order. The manual said so, and the dialog did not.

**Fix.** In a meeting that has not ended, the [preview](../what-an-erasure-names.md) says that only speech so far goes, and that a mute stops the rest.

**Left.** Such a talker still cannot be merged. The API refuses that on purpose, and says why.

**Test.** `tests/proxy/test_open_bugs_of_pages.py::test_the_dialog_for_erasing_in_an_open_meeting_says_that_later_speech_is_recorded`, in Chromium.
