# PA18: "Raw mic" stays pressed when its node dies

State: open

Found by: a tester of the pages, in a browser

**How it showed.** The button stayed pressed, and silent.
The same tester met five smaller faults, which have no ids. An erased talker stays unmarked on the meeting's card. One preview called an ordinary talker a remark. A very long word of a title is cut off in the QR dialog. Three phones are said to be enough, and raise "too few microphones work (3)". With `--interface lo`, the host prints links with another interface's address.

**Cause.** Not traced.

**Left to try.** Release the button, and say that the node has gone.

**Test.** None yet. It needs real nodes and a browser.
