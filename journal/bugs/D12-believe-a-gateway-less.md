# D12: Whoever ran one room's gateway could harm every room

State: fixed

Found by: the review of 0b20f5c, in its part on security.

**How it showed.** A report with a stream "x" or a huge time ended the proxy. A gateway could serve HTML where the staff's tokens are kept, and a
stream "../planted" made an export write outside its folder.

**Cause.** The proxy took whatever a gateway sent. A first fix added a header to each answer. But a gateway could still put a 101 before its page,
continue that header's line, or keep the connection open and be sent the browser's next request, with its token.

**Fix.** The proxy writes each answer's head itself: a WebSocket if the client asked for one, or else JSON on a connection that closes.
Its own requests follow no redirection, unpack nothing and take at most 1 MB. Reports, a status's room and exported ids are checked.

**Test.** `tests/proxy/test_hostile_gateways.py`

**Cost.** A gateway's other headers are dropped. The copying of frames is as it was.
