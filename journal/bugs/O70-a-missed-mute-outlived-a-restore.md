# O70: What was said in a missed mute could be exported, if its erasure went with the proxy's folder

State: fixed

Found by: [the seeded stories of whole meetings](../life.md), seed 82263, played by the developer of Q9's fix.

**How it showed.** A gateway missed a mute, and the folder was backed up. The room was unmuted, and the folder was restored before the pause had been erased. An export then had the pause's sound.

**Cause.** A proxy that learns of later orders takes it that their giver has seen to the folder's last stop, since the folder does not say when that pause ended.

**Fix.** A gateway reports the pauses that its order names. If one begins at a stop that the folder has as missed or unconfirmed, any sound in it is withheld, and in doubt.
If neither the gateway nor its nodes have the later order any more, or 16 mutes have followed, nothing knows when the pause ended.

**Test.** `tests/proxy/test_old_folders.py::test_a_missed_mute_is_withheld_if_its_erasure_is_lost_with_the_folder`.

**Cost.** The gateway's report has the field `pauses`. If such a pause has no sound, it is watched for a week.
