# O91: A meeting's sound outlived its retention after restores and wrong dates

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), played by a developer.

**How it showed.** In seeds 85219, 78139, 89596 and 89859 the proxy's folder came to lack a meeting. Long after its retention, its frames were on the disks, and were neither withheld nor in doubt.

**Cause.** The register had too little to age the meeting by, so the proxy guessed.

- It had the close only by the room's clock. That was a year ahead in 85219. In 89596 the proxy took it to be ahead, since its own date was behind.
- In 89859 nobody had closed the meeting, and each new folder counted from its own adoption.
- In 78139 the next meeting's opening was a guess, which had been moved to this one's opening. So this one was given no length, and expired with none of its sound.

**Fix.** The register has the proxy's and the servers' dates of the close, or of the first adoption. It marks an opening that is a guess, and no meeting ends at one.

**Test.** `tests/proxy/test_forgotten_meetings.py`.

**Cost.** **Format:** an entry has the new fields `closing` and `is_misdated`, which take 20 bytes. The expiry of a meeting that nobody closed puts a misdated one that follows it in doubt.
