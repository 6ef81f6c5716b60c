# N163: A replaced proxy that got the archive back first destroyed a meeting that no register had

State: partly fixed

Found by: a tester of N115's fix, with real processes.

**How it showed.** As in [N115](N115-hours-that-ran-out-at-a-replaced-proxy.md), but the replacement reached no archive, and the old proxy got the archive back 5 s before the gateway. It erased 546 of the later meeting's 1,046 saved frames.

**Cause.** Its close by the hours outbid the replacement's orders. The register lacked the later meeting, and no gateway had yet shown the other proxy's revision.

**Fix.** If the hours run out when no gateway has answered for 10 s, sound from after that close is put in doubt. It is withheld, and a person decides.

**Open:** a close or a mute that a person orders at the replaced proxy is still taken for a missed stop, if the replacement has reached no archive. A fix is left to try: read the revision that gateways note in the archive before a stop overwrites it.

**Test.** `tests/proxy/test_old_folders.py::test_a_replaced_proxy_that_reaches_only_the_archive_destroys_no_later_meeting`, its second case. The third is the expected failure.

**Cost.** With only one proxy, such sound stays on the disks until somebody settles the doubt.
