# R11: A missed stop was kept if the proxy died as the room listened again

State: fixed

Found by: [an attack on the fixes](../attacks.md#mutes-and-closes) of mutes and closes.

**How it showed.** On virtual time, a gateway missed a mute or a close. The proxy died as it passed on the unmute, or just
after it had opened the next meeting. The last of the pause was never erased.

**Cause.** The erasure was only in memory, and opening a meeting saved only the new one. A proxy that finds a later order
leaves the earlier stop alone, since its folder may be a backup.

**Fix.** A meeting with a missed stop is saved before any gateway is told to listen.

**Test.** `tests/proxy/test_pauses.py::test_a_missed_stop_is_erased_though_the_proxy_dies_as_the_room_listens_again`.

**Cost.** Such an unmute waits for one write to the disk. If that fails, the room listens all the same.
