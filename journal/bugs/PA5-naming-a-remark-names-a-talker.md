# PA5: Naming a remark can name a whole talker

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A short remark was named some time after it was made. All lines of an unnamed talker got that name, with no notice. It was seen once.

**Cause.** The page names a row by its first stream. If the room has linked that remark to a talker meanwhile, the name goes to both. The test shows that. The tester's own meeting was not traced.

**Left to try.** A name goes only to the streams that the page showed, as [an erasure](../what-an-erasure-names.md) does.

**Test.** `tests/proxy/test_open_bugs_of_orders.py::test_naming_a_remark_that_has_just_been_linked_names_no_other_speech` is an expected failure.
