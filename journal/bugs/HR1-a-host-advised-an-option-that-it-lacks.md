# HR1: A host advised an option that it lacks

State: fixed

Found by: a reader of the changelog.

**How it showed.** With `MICMESH_RECOGNISER` on another machine by `http://`, the proxy of `micmesh host` refused to start, and advised `--no-tls`. The host has no such option.
With `--insecure-phones` and no certificate, the same recogniser was not refused at all.

**Cause.** Only the proxy checked, and the host gives it `--no-tls` for insecure phones.

**Fix.** The host checks before it starts anything, and advises `https://` or a tunnel. It got no `--no-tls`, since that would also let attendees in without TLS.

**Test.** `tests/test_no_plain_text.py::test_a_host_refuses_such_a_recogniser_at_once_and_advises_no_option_that_it_lacks`.
