# PA5: Naming a remark can name a whole talker

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A short remark was named some time after it was made. All lines of an unnamed talker got that name, with no notice. It was seen once.

**Cause.** Not traced. Probably the room had linked the remark to that talker meanwhile, so that the name went to both.

**Left to try.** A name goes only to the streams that the page showed, as [an erasure](../what-an-erasure-names.md) does.

**Test.** None yet.
