# UO2: Under `micmesh host`, captions could not fetch their model

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** With no model on the machine, the download failed on its certificate, and captions fell back to English drafts.

**Cause.** `host` set `SSL_CERT_FILE` to its archive's certificate, and httpx then trusts nothing else.

**Fix.** It names a bundle of that certificate and of what was trusted before.

**Cost.** None.

**Test.** `tests/archive/test_store_settings.py::test_a_host_that_trusts_its_archive_still_trusts_what_it_did`
