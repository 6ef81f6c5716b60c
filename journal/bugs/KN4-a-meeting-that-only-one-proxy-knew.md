# KN4, KN5, WK2: An opening that only a cut-off proxy had

State: fixed

Also: WK3

Found by: the seeded stories of whole meetings, and a reader of the journal and the documents

**How it showed.** The meeting's sound was erased for an earlier stop (KN4, WK3, the rest of O348), or expired with the meeting before once the folder
was lost (KN5). A client's repeat of such an opening made a crossed order, after which sound outlived its expiry (WK2).

**Cause.** A proxy opened a meeting with no gateway, so the room's sound went on under the last meeting's order.

**Fix.** By [the rule for taking orders](../who-may-take-an-order.md), that opening is refused. What remains is a fault that begins between the gateway's answer and the next request to it, a few
milliseconds, and rooms whose ledgers have a crossed order already.

**Cost.** See AC5.

**Test.** `tests/life/test_told.py::test_no_meeting_is_held_that_only_one_folder_knows_of`.
