# GA1: Erasing a talker destroys everybody's speech in an object that could be restored

State: fixed

Found by: a tester of the archive's fixes, on real processes

**How it showed.** One object of a shared store was missing, or damaged. A talker was erased, and the object was then restored, as the manual advises.
All 37 s of it had gone from every stream. The other talker kept 68 of 550 frames and one of four lines; with the object in place he kept 312, and all four. The preview had said that no speech of others would go.

**Cause.** `spans.events_to_search` heeded neither `Page.is_short` nor a `damaged` gap. So `SpeechFinder.speech_of` took those moments for unsaved, and they were destroyed.

**Fix.** Those moments count as `guessed`, so they are only withheld. The find's script then held, with the object missing and with it damaged.

**Cost.** A person must settle them.

**Test.** `tests/archive/test_absent_sound.py::test_erasing_a_talker_does_not_destroy_what_another_said_in_an_object_that_may_be_restored`
