# WK32: Under 1.5 s of speech in a gateway's outage was not fetched

State: fixed

Found by: a reader of the promises.

**How it showed.** From reading. No talker was found whom the plans name for under 1.5 s, since so short a remark got no stream at all ([SP1](SP1-a-short-remark-was-in-no-stream.md)).

**Cause.** So short a stream is taken for a duplicate that the merging of two plans has ended.

**Fix.** That rule stays, but what it leaves out is a remark. The coordinator keeps its hearings for 45 minutes, and the nodes keep their sound until the gateway has judged those.

**Test.** `tests/gateway/test_remarks.py::test_a_remark_is_saved_once_whenever_the_gateway_dies`

**Cost.** It is nameless. If the coordinator dies too, only the last 100 s can be looked at again.
