# TK2: An erasure took another's last remark from the nodes

State: fixed

Found by: a tester of the core, on real processes.

**How it showed.** A newcomer voted, and 1 s later a silent talker was erased. The vote was in no stream, 5 times of 5.

**Cause.** Nodes wiped their sound for the erased stream's whole span, before the remark was fetched.

**Fix.** The gateway tells them to wipe only what it has judged and fetched, or what no stream may have.

**Test.** `tests/gateway/test_erasing_beside_a_remark.py`. The find's script held, once.

**Cost.** Nodes keep the last seconds' sound about 4 s longer, or up to 100 s after a blind spell.
