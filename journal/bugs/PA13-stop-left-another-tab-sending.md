# PA13: A phone said that its microphone was off while another tab sent

State: fixed

Found by: a tester of the pages

**How it showed.** Lend was pressed in two tabs, and Stop in the first. The second then began to send.

**Cause.** Each tab knew only of itself.

**Fix.** Stop is broadcast to all of the browser's tabs. A tab that lends nothing says so only while no other holds the shared lock, and otherwise
offers Stop.

**Test.** `tests/phones/test_two_tabs.py`, in Chromium.

**Cost.** None. Two different browsers on one phone do not know of each other.
