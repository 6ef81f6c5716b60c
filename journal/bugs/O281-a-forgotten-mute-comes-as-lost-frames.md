# O281: A mute that the proxy's folder lacks comes out as `lost` frames

State: fixed

Found by: the story `tests/stories/story_disks.py::test_a_mute_outlasts_a_restart_of_a_proxy_whose_disk_is_full_while_the_archive_is_away`.

**How it showed.** A room was muted while the proxy's disk was full and the archive was away, and the proxy was restarted 4.8 s later. The nodes stayed muted.
After the unmute, each talker got a stream with 75 silent `lost` frames for those 4.8 s, and the export counted them as heard by no microphone.

**Cause.** The restarted proxy finds that it has missed an order, and mutes the room anew, from its own start (`_overtake` in `proxy/meetings.py`). The unmute then names the time up to that as one of listening, so the gateway asks the nodes for it.

**Fix.** [Orders as facts](../orders.md). The gateway and the nodes hold the mute as a fact, so no proxy can forget it.

**Test.** `tests/gateway/test_owed_sound.py::test_a_mute_that_the_proxy_has_forgotten_brings_no_lost_frames`, and `tests/life/test_old_folders.py::test_a_mute_that_the_folder_lacks_is_not_named_as_a_time_of_listening`.

**Cost.** Format 3.
