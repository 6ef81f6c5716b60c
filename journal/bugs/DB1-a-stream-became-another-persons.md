# DB1: A stream became another person's

State: partly fixed

Found by: a tester of the 1 dB promise.

**How it showed.** A resting stream let in a louder voice until that outweighed its own talker. Every silent frame in that person's turns was then a miss: 418 in keynote 810030, and 118 in keynote 990025.

**Cause.** A head's ledger was to prevent it. It did not see the gateway's fallbacks, and it stayed behind when the stream got another head, which then made up a history for it (`unseen`).

**Fix.** A stream's sound is counted where it is published, and the stream ends before the frame that it cannot bear. The head's ledger of purity is gone. [the-purse.md](../the-purse.md) has the design and the figures.

**Test.** `tests/gateway/test_purses.py`, `tests/dsp/test_purse.py` and `tests/offline/test_purses.py`. With the radio's old draws, 810030 then missed 0 times, and 990025 missed 7 times, none by capture. Each was played once.

**Still open.** No count can see a head that is sure of the wrong person. Keynote 840060 missed 243 times before and 284 after, nearly all by identity, and was not traced. [A7](A7-the-1-db-promise-is-missed.md) has the expected failure.

**Cost.** A byte in each frame, and one for each stream in an announcement. A gateway of protocol 4 has no purse, and a head of protocol 5 no ledger, so gateways are upgraded before nodes.
