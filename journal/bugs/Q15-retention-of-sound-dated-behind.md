# Q15: `archive retain` destroys sound that a gateway has dated too early

State: partly fixed

**How it showed.** Seed 60467 of [the stories](../life.md). A room's first gateway booted with a date far behind and was cut off from the archive. The room was to be kept
for half a day. Once the faults were over, 884 frames that were minutes old were removed.

**Cause.** The room's retention went by the dates of the frames alone. The proxy sets such a gateway on only when it reaches it and the archive, and the room is idle.

**Fix.** In a room that has a retention, a segment that is stored over five minutes after its own date has the servers' date in its label. It is kept, and read, until the
retention has passed since then too. Repairs and erasures keep that date. Sound that was stored before the room had a retention has none, and `retain` asks for `--yes` before it takes that.

So saved sound is still destroyed if it was stored before the room's first retention, or in the 1.5 s before the gateway learns of that: all 300 frames, in both tests.
Left to try: put the servers' date in every late segment's label, whether or not there is a retention.
Gateways and keepers still go by the frames' dates ([Q40](Q40-a-gateway-takes-new-frames-for-expired.md)). What becomes of unsaved sound when the date is set right has not been played.

**Test.** `tests/archive/test_wrong_clocks.py::test_sound_that_a_gateway_has_dated_a_year_behind_is_kept_for_the_rooms_retention`, and the two after it. The first replaces an expected
failure whose servers shared the gateway's wrong date, so that nothing told its sound from sound that was really a year old. That one also stored the sound before the retention was set. This order is in
`tests/archive/test_wrong_clocks.py::test_a_rooms_first_retention_takes_no_new_sound_that_is_dated_a_year_behind`, which is expected to fail.

**Cost.** A label has one more field, of 9 bytes, outside the checksum, so that each version reads the other's segments. Sound that keepers hand over late is kept longer by that delay, or by the
error of servers whose date is then ahead. It leaves the disks up to an hour after readers lose it.
