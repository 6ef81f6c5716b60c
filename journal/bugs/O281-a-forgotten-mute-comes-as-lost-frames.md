# O281: A mute that the proxy's folder lacks comes out as `lost` frames

State: partly fixed

Found by: the story `tests/stories/story_disks.py::test_a_mute_outlasts_a_restart_of_a_proxy_whose_disk_is_full_while_the_archive_is_away`.

**How it showed.** A room was muted while the proxy's disk was full and the archive was away, and the proxy was restarted 4.8 s later. The nodes stayed muted.
After the unmute, each talker got a stream with 75 silent `lost` frames for those 4.8 s, and the export counted them as heard by no microphone.

**Cause.** The restarted proxy finds that it has missed an order, and mutes the room anew, from its own start (`_overtake` in `proxy/meetings.py`). The unmute then names the time up to that as one of listening, so the gateway asks the nodes for it.

**Fix.** The gateway owes no sound of that time if it knows for itself that there is none: every node has confirmed the first mute, and none has been unheard for 3 s since. It tells nobody, so the proxy's stop, what is withheld and erased, and the orders to the nodes are as they were.

**Still open.** A gateway that has not watched the whole mute, since it has restarted or a node was off or out of range, still asks for that time and publishes `lost` frames. So does one whose proxy has forgotten an unmute too, for the mutes before that. It costs no sound.
A real attempt failed: the proxy dated its mute from the stop that the gateway reports. That mended the test of the open part. But when a gateway reported a false stop, the proxy hid the rightly saved sound after it from readers, and then listed most of it as a missed mute to be erased if a person agreed.
With the folder and the archive lacking the order, the proxy has only the gateway's word, and cannot tell a true stop from a false one.

**Test.** The story passes now. In `tests/gateway/test_owed_sound.py`, `test_a_mute_that_the_gateway_has_watched_brings_no_lost_frames_though_the_proxy_forgets_it`, and the next for where it must not apply.
In `tests/proxy/test_old_folders.py`, `test_a_mute_that_the_folder_lacks_is_not_named_as_a_time_of_listening` is an expected failure, and `test_a_gateway_that_tells_a_restarted_proxy_of_a_false_mute_costs_no_sound` is what the attempt failed.

**Cost.** None.
