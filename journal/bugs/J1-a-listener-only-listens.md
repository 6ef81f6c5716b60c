# J1: A WebRTC listener could fill the machine's memory

State: fixed

Found by: the review of 0b20f5c, in its part on outputs.

**How it showed.** With an `audio` token and a 1080p canvas, Chromium made the encoder grow by over 100 MB in 10 s.

**Cause.** The answer accepted an offer to send, and aiortc decodes what comes into a queue that nobody reads. A data channel,
and datagrams sent before the handshake, were kept without bound too. Each medium of an offer could take a socket.

**Fix.** Every transceiver is inactive but the one that sends. Offers with a data channel or over four media are refused,
and at most 64 datagrams wait to be read.

**Test.** `tests/outputs/test_whep_offers.py`

**Cost.** A player that insists on a data channel gets 400. The bound on datagrams reaches into aioice's private queue, and its test guards that.
