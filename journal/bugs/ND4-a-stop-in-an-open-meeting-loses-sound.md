# ND4: Ctrl-C in an open meeting loses its last seconds, and on a full disk far more

State: fixed

Also: WD6, WD7

Found by: a tester of the nodes, on a real host

**How it showed.** `micmesh host` got Ctrl-C or SIGTERM in an open meeting. It exited in 0.3 s and said nothing. The room track lacked the last 1 to 1.5 s. On a full disk it lacked all since that filled.

**Cause.** The host killed its parts, and nodes had no handler. What no gateway had settled was only in their memory. A node also never learned that its disk had refused its sound.

**Fix.** At Ctrl-C, SIGTERM or SIGHUP, and when its sound ends, a node writes all that a gateway may yet ask for, and waits for the sync (`commands/node_stop.py`). It keeps count of what the disk has refused, and writes that again, from up to half of its reserve.
If some is still refused, it says how many seconds, and tries on for 30 s or until another signal. It then exits with 1.
The host and the bridge stop their nodes by SIGTERM. Nodes tell the host of refused sound through a pipe, since their logs lie on the same disk. A node that had to be killed counts as not saved.

**Cost.** A stop takes some tenths of a second longer. After a stop in an open meeting, its last seconds lie on the nodes' disks, encrypted, until the room runs again. SIGHUP now stops a host in good order, where it killed it.

**Left.** A node that has no room time cannot date its sound, and writes none (KU8). A phone keeps its own backlog (ED3).

**Test.** `tests/node/test_stopping.py`, the last two of `tests/test_host_stop.py`, and `test_the_room_track_reaches_up_to_the_closing_of_the_hosts_terminal` on a real host.
