# KN13: Keepers were said to keep expired sound of a stream whose id has no term

State: closed, not reproduced

Found by: a reader of the journal and the documents

**What was tried.** The case that O71's test had dropped is back: the room's retention passes a frame of stream `7`, `7-a` or one with a label, and the gateway's real order goes to a real keeper. All three are erased.
Such streams have had a take of their own since format 3.

**Test.** `tests/gateway/test_expired_copies.py::test_a_keeper_erases_expired_frames`.
