# WK8: A confirmed revocation took seconds to hold at another proxy

State: fixed

Also: WK5

Found by: a reader of the journal and the documents

**How it showed.** On virtual time, a proxy that had just been cut off served a token for 3 s after its revocation had been confirmed. With no fault, that lasts until its next exchange, up to 1 s.

**Cause.** A proxy serves on another holder's word for 3 s ([AC9](AC9-a-revoked-token-deletes.md)). That is a lease, and the answer did not wait for it to end.

**Fix.** What revokes or hides is answered only 3 s after the gateways and two servers have it. It still acts at once.

The row also named erasures. By reading, those need no wait: a clip, a transcript and an export each read the archive's orders first, and an erasure is confirmed only once two servers have it.
WK5's other parts are [KN1](AC9-a-revoked-token-deletes.md), KN2 and KN23.

**Cost.** `token revoke`, `--private`, `--new-code` and revoking a link answer 3 s later, also with one proxy, since none can know that it is alone.

**Test.** `tests/life/test_told_again.py::test_a_cut_off_proxy_serves_no_token_whose_revocation_is_confirmed`.
