# N5: After a mute or a close, 6 s without progress lost all the sound that was yet to be fetched

State: fixed

Found by: a tester of saving and failover.

**How it showed.** A meeting closed while its gateway was dead. The gateway came back and began to fetch, and then the nodes did not hear it for 9 s. The archive had 50 frames of 495, with no alarm.

**Cause.** In a muted room, streams that got nowhere for 6 s were ended, and what they had yet to fetch was forgotten. The nodes then released it.

**Fix.** They still end, but the rest is owed, as a hole's sound is. It gets a linked stream when a node answers.

**Test.** `tests/gateway/test_owed_sound.py::test_a_gateway_that_is_unheard_while_it_fetches_a_muted_rooms_sound_gets_the_rest_later`.

**Cost.** The nodes keep that sound, and the gateway asks for it, for up to 45 minutes.
