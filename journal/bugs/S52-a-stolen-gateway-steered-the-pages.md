# S52: A stolen gateway could turn a technician's click against another room

State: fixed

Found by: [an attack on what no review had looked at](../attacks.md#what-no-review-had-looked-at).

**How it showed.** In Chromium. A node whose fingerprint was `../../aspen/meetings/current/unmute?` made **Find** unmute another room. **Revoke** could as well have deleted a meeting.
A stream's id did the same to naming a talker. **Move** gave another room to whatever key the gateway listed, under any fingerprint, and asked nothing.

**Cause.** The pages put a gateway's words into paths as they came, and sent them with the technician's token.

**Fix.** Whatever goes into a path is escaped (`escaped` in `api.js`). The proxy works out each node's fingerprint from its key, and a move asks for it to be checked, as an approval does.

**Test.** `tests/proxy/test_pages_and_thieves.py`.

**Cost.** One more question when a node is moved.
