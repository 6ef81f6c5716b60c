*Current.*

# The whole venue on several machines

## The question
On one machine of 32 cores, `venue-1800` has under one core for each room. It sheds its heads, gains 2 to 6 dB, and has up to 8% of its frames late ([a-room-in-one-core.md](a-room-in-one-core.md)).
That machine cannot say whether the lateness is only a lack of cores, or also comes from what the 30 rooms share: the proxy and the archive. At 419c8d74, with 164 cores, 1.7% of frames were late, mostly on the way through the proxy.
Nor can one machine lose its power, with the writes that were not synced.

So: on the fewest machines that carry all 30 rooms, are under 0.2% of frames late, and is every frame saved, when the power of an archive's machine and of a proxy's is cut at full load?

A room takes about 1.2 cores, and a machine should be under two thirds busy. That makes seven machines of 8 cores for the rooms. The two whose power is cut need machines of their own.
