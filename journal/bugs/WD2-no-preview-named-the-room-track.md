# WD2: No preview said that the room track would be destroyed

State: fixed

Also: WD3

Found by: a reader of the documents.

**How it showed.** A talker's erasure destroyed the track up to the order, and `archive delete --stream` that of its span. The command, the page and the dry run named only streams.

**Cause.** The previews did sums of their own. That of a talker also ignored `--streams`, and counted streams that the order would only withhold.

**Fix.** [One function](../what-an-erasure-names.md) gives both the order and its preview. The answer has `streams`, `room_track_s` and `withheld_streams`. The page asks again whenever a box is ticked. The dry run counts the track in the spans that it would erase.

**Cost.** Another person's remark over a talker, which no stream has, still goes with the track. On the page, each tick reads the meeting once more.

**Test.** `tests/proxy/test_what_an_erasure_names.py` draws meetings and orders, and holds what is gone against the preview. Also `tests/archive/test_deleting_a_stream.py`, and `tests/proxy/test_erasing_on_the_page.py`, in Chromium.
