# LM2: A room that shed senders raised no alarm

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** For two minutes nearly every group had one node, with no `processors_short`.

**Cause.** The alarm needed most nodes to be late. A head's complaint cuts senders without that.

**Fix.** The heartbeat says when senders are shed, and that raises the alarm while anybody has a stream. Losing only the partner costs little, and raises none.

**Test.** `tests/trust/test_status.py::test_a_room_that_sheds_senders_says_so_though_every_frame_is_on_time`

**Cost.** A byte in each heartbeat.
