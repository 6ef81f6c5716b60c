# ED3: Speech in an outage of the phones' Wi-Fi is lost

State: open

Found by: a tester of phones and files, at 7da82d50

**How it showed.** With nothing passing for 6 s, 5 s of speech were in no stream. With the bridge killed once, 7 and 8 s were.

**Cause.** A device keeps one second, and the bridge asks for no more.

**The fix to try.** Let devices keep minutes, and let the bridge ask for the spans in which it knows that the room listened. That changes their protocol.

**Test.** `tests/phones/test_outage.py`, as a strict expected failure. No fix has been tried yet.
