# GV4: An erasure split a bystander into two talkers

State: fixed

Found by: a tester of the fixes of speech, on real processes.

**How it showed.** In one run of two, a short linked stream of another person's was put in doubt, and stayed a talker of its own once it was kept.

**Cause.** The rule for talkers of a few words went by one stream's speech.

**Fix.** It goes by all the streams that are linked to that one.

**Test.** None of its own. The find's script then held once, which is weak evidence.

**Cost.** None.
