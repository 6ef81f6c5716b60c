# N61: A talker who was erased in an outage was sent to clients as the gateway caught up

State: fixed

Found by: a tester of the latest fixes

**How it showed.** A talker was erased 15 s after the gateway was killed. The next gateway fetched the outage, and sent connected clients 34 frames of that talker under its own id, and 239 of another stream from the same moments.

**Cause.** [Q10](Q10-a-waiting-erasure-leaves-the-voice.md)'s wait took a frame for live if it had just been published, however old its sound. A stream's plain PCM had no such wait. And the proxy withholds a successor's stream only once it has seen it.

**Fix.** A frame that is published over half a second after its capture is of the past. If a search covers it, a live client does not get it, in the live API or as PCM. At first it waited for the search, which was [N117](N117-a-late-frame-stopped-the-present.md).

**Test.** `tests/proxy/test_old_folders.py::test_no_client_hears_a_talker_who_was_erased_in_an_outage_as_the_gateway_catches_up`.

**Cost.** See N117.
