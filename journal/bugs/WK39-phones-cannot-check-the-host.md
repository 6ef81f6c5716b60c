# WK39: With no certificate, phones cannot check the host

State: fixed

Found by: a reader of the promises

**How it showed.** Under plain `micmesh host`, whoever controls the network can pose as the host to a phone that lends its microphone. Attendees' captions have no TLS at all, so anybody who can read that network reads them.

**Cause.** A browser trusts only a public authority, and none certifies a private address.

**Tried.** Nothing that a page does can help, since whoever poses as the host also sends the page, which then reads any secret in the link. So no fix is possible for lenders but to refuse them until there is a certificate.
The host's own certificate would hide captions from those who only listen, but every attendee would meet a warning, and so learn to pass it.

**Fix.** With no certificate, the attendees' port and the lenders' HTTPS listen only on loopback, unless the owner gives `--insecure-phones`. The host, the page **Phones** and a request for an attendees' link from another machine name both ways.
Devices that use UDP need neither, since their own key protects them.

**Cost.** Phones and screens on other machines need an option where they needed none.

**Test.** `tests/field/test_guide.py::test_with_no_option_phones_reach_only_a_host_that_they_can_check`, and the one after it.
