*Current, except that [trust.md](trust.md) replaced the one key for a whole room.*

# Security of the radio

The attacker hears everything, can send anything, and has recordings of any earlier day, but not the room's key. Every
datagram is sealed with AES-GCM, for 30 bytes: a 14-byte header that is also the nonce, and the tag.

## Nonces
A counter kept on disk would repeat after a wiped or rolled-back disk. So the nonce is the sender, 56 bits drawn at boot,
and a count. Ten thousand boots of one node collide with a chance below one in a billion.

## Replays
A sliding window for each sender and boot refuses repeats, and lets the radio reorder. It is no help to a receiver that
has just booted, which has seen nothing. We weighed three ways to close that, and built only the last.

| | cost | what gets through |
|---|---|---|
| keep the windows on disk | a sync on the audio path | everything, after a wiped disk |
| challenge each new sender | up to 60 x 60 handshakes, and a wait before the first word from each | a datagram that was held back, at any later time |
| **seal the room time into each datagram** | one byte of the header | a datagram held back for up to 2 s |

The seal covers the *founding*, a number drawn by whoever began this count of time, and the time in eighths of a second.
Only one byte of that is sent. A receiver refuses what is over 2 s old, or from before it took up room time.

Room time itself cannot be protected that way, and a recorded beacon is a real threat: the count that is ahead prevails,
so yesterday evening would win. A station therefore takes up a count only from the answer to its own fresh challenge. A
beacon of any other count, or a stale one, only makes it ask.

We had not planned a second benefit: two rooms that were founded apart cannot hear each other's plans or audio until
their clocks agree, so slots of two counts are never mixed. The price is that a node which nobody can hear cannot get
room time after a reboot, though it hears the beacons.

## Fuzzing
`tests/mesh/test_hostile_radio.py` runs six real nodes and a real gateway on a rendered room.

    MICMESH_FUZZ=1000000 pytest tests/mesh/test_hostile_radio.py --timeout 0

At 9304db8 that passed, in 5.5 minutes of CPU:
- **Without the key**, 1,000,000 datagrams: noise, cut, lengthened, altered and spliced ones, and replays. Every datagram
  sent and every event published was the same, byte for byte, as in a run with no attack.
- **With the key**, 250,000 messages of every kind, each field overheard or absurd. Nothing crashed. Earlier rounds had
  found two crashes: a division by zero in the clock's filter, and unbounded rates that overflowed when the coordinator
  summed them. Every number on the wire now has bounds.

Our first fuzzer with the key only altered messages that it had overheard, and found nothing in 12,000. Building
messages from their types found both crashes, once there were 10,000 of them to a run.

## What is not defended
- Whoever has the key is trusted. It cannot crash a station, as far as we know, but it can speak as any and say
  well-formed lies. Keys are not rotated.
- Jamming, and holding datagrams back. Delaying every beacon to one node while it boots shifts its clock, by up to about
  what its round trip allows.
- A recorded `TimeWanted` can draw an answer and dense beacons, and a recorded beacon a question.
  That costs air, and can put off a room's founding by a second.
- A receiver that reboots within an eighth of a second can be given that last eighth again.
- Topics, sizes, timing and sender ids are in the clear, which shows who is talking.
