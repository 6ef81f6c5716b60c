# PA3: The dialog does not say that an erased talker is recorded again

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A talker was erased "for good", and spoke on. They came back as "Talker 1", with a file in the client's folder. They could not be merged, or chosen under "Spoken by".

**Cause.** An erasure takes only the speech up to its order. The manual says so, and the dialog does not.

**Left to try.** Say in the dialog that only speech so far goes, and that a mute stops the rest. Let such a talker be merged and chosen again.

**Test.** None yet.
