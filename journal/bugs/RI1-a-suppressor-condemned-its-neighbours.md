# RI1: A microphone that suppressed its noise got the others set aside

State: fixed

Found by: a tester of real recordings, at f19b7a90

**How it showed.** Of a receiver's two microphones, one had a floor 10 to 18 dB lower. The ordinary one was called faulty for good, and two people got one file, with exit 0 and no word. Live rooms had the same rule.

**Cause.** A microphone was noisy if its floor was high beside the others', however clear its own speech was. Nothing told the user of the verdict.

**Fix.** [It is noisy only if its own floor drowns its own speech](../noisy-microphones.md). The command, the library and the live status name each microphone that is set aside, and say when fewer than two are left.

**Cost.** A hum or hiss that leaves speech 10 dB clear is no longer a fault.

**Test.** `tests/node/test_health.py`, `tests/trust/test_faulty_microphones.py` and `tests/offline/test_small_rooms.py`
