# DB2: A jam fills resting streams with whoever speaks

State: open

Found by: a tester of the 1 dB promise, on virtual time

**How it showed.** The radio had 600 kbps for 8 s, twice. In one of four such rooms (810002), two rare talkers' streams became their neighbour's, which made 155 misses of 1 dB. With no faults it had none.

**Cause.** With no head, the gateway sends each stream's bare microphone, and so the room's sound under every resting talker's name.

**Left to try.** Give that sound a nameless stream, which was not built. Ending such streams took that room to no miss, but another from 3 to 40, and the four rooms' wrong links from 0 to 15.

**Test.** None yet.
