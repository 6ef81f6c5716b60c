# DB4: A room can end below its best microphone

State: open

Also: WD20, KU30

Found by: a tester of the 1 dB promise, on virtual time

**How it showed.** Of 38 hard rooms, three gained under 0 dB, and seven under 2 dB. One presenter (990020) lost 12 dB, in ten streams.

**Cause.** Mostly not the filter. Gain counts late or absent speech as silence, and each end of a stream makes the first second of its talker's next turn late. Against a microphone of 22 dB, 0.6% of late speech takes all the gain. Other speech was in another's stream. Some talkers of good rooms were not traced.

**Left to try.** A known talker who speaks at their own track gets their next stream without waiting for the tracker and the voice.

**Test.** None. It shows in some whole rooms with real filters, by the luck of their seeds, and no scripted trigger is known.
