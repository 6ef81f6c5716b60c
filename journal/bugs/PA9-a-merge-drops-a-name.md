# PA9: Merging two named talkers drops one name, with no word

State: open

Found by: a tester of the pages, in a browser

**How it showed.** The dialog did not say which name stays.

**Cause.** A talker has one name, and the dialog names both alike.

**Left to try.** Say which name stays.

**Test.** None yet.
