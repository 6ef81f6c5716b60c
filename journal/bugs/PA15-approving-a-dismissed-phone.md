# PA15: Approving a revoked phone seems to work, and does not

State: open

Found by: a tester of the pages, in a browser

**How it showed.** A phone's node was revoked, and then approved. The page said "3 of 3 heard". The phone stayed dismissed, and the node went within 30 s, with no word.

**Cause.** Not traced. Probably the bridge has dismissed the phone for good, and an approval does not reach it.

**Left to try.** Take the phone back, or refuse the approval and say that the phone must join again.

**Test.** None yet. It needs real nodes and a browser.
