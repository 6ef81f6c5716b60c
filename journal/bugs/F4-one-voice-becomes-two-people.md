# F4: One voice that goes to and fro becomes two people

State: open

**How it showed.** In twelve scripted turns at two places, one voice ends with two streams, no link and no doubt. Each is silent while the other has the voice.

**Cause.** By reading: `evidence.weigh` charges once for a stranger who sounds alike, and anew for each move. `Hypotheses.reunite` never joins two persons whose turns interleave.

**Fix.** Nothing has been tried. Next: list a doubt whenever two whole voiceprints match, and measure what that leaks between people who sound alike.

**Test.** `tests/dsp/test_talkers.py::test_one_voice_that_goes_to_and_fro_is_not_split_into_two_people` (an expected failure)

**Cost.** None yet.
