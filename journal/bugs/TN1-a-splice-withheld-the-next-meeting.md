# TN1: A listener lost live frames at each takeover in its second meeting

State: fixed

Found by: a tester of the twin

**How it showed.** Clients with an `audio` token stayed connected into the next meeting. Each lost 12 to 51 frames in two takeovers, and was told that
they had expired.

**Cause.** The proxy names the one meeting whose past a client may have, and repeats that at each splice. A twin's first frames are from before the
splice, and were of a later meeting.

**Fix.** A gateway serves the named meeting and any that was opened after it. The proxy names it only once it is connected and in touch with the room.
Sending the time of admission was the other choice; that needs a new header and a right clock, and would not have helped behind an older proxy.

**Test.** `tests/proxy/test_splice_with_each_role.py`.

**Cost.** None, and no request has changed. A takeover by a gateway of version 0.5.0 still loses those frames.
