# O1: An empty signal ended a head

State: fixed

Found by: its developer, while mending N1

**How it showed.** A new kind of message changed what the test of absurd messages draws. A head that passed another node's signal through then died with an `IndexError`. Only a holder of that node's key can send such a signal.

**Cause.** The head read the quantiser's step from the first byte of a signal that had none.

**Fix.** Bytes that name no step count as infinitely coarse.

**Test.** `tests/dsp/test_codec.py::test_bytes_that_name_no_step_are_as_coarse_as_can_be`, and `tests/node/test_hostile_radio.py::test_with_the_key_absurd_messages_crash_nothing`.

**Cost.** None.
