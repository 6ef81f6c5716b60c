# DB5: A stream carries another person, and is not marked

State: open

Found by: a tester of the 1 dB promise, on virtual time

**How it showed.** In 6 of 38 hard rooms a stream carried another person for over 2 s, and at most 7.2 s, not degraded and with `active` over 0.5. That reaches outputs and exports. A roving microphone is the worst: 810011 had 28 s in all, and 0.4 s with no loudspeakers.

**Cause.** The next person spoke at the same track, and the stream went on with them. The head was sure, so no guard can mark it. Why `dsp/identity/seating.py` did not hear the change of voice was not traced.

**Left to try.** Trace that. A pass with hindsight at the close could relabel the record.

**Test.** None. It shows in some whole rooms with real filters, by the luck of their seeds, and no scripted trigger is known.
