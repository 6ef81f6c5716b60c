# RX4: Tags such as zh-TW were refused, and Chinese changed its script

State: fixed

Found by: trying other people's reports on f19b7a90

**How it showed.** Five common tags were refused. On Mandarin, 8 of 11 drafts and 2 of 12 final lines had traditional characters.

**Cause.** Only Whisper's own codes were known, and Whisper chooses a script for each phrase.

**Fix.** Tags are read by `langcodes`. Chinese is converted by OpenCC, and Serbian by a table. A prompt would only have made the right script likelier.

**Test.** `tests/client/test_other_scripts.py`

**Cost.** Two libraries. Plain `zh` now always gives simplified characters.
