# TN8: A spliced client misses a plan that history has

State: open

Found by: a tester of the live path, on real processes

**How it showed.** The leader was killed while the archive's answers were held up for 0.5 s. In 8 of 10 such kills, a client got frames of a plan whose `groups` it never got. It also happened once in random faults.

**Cause.** From reading. `ArchiveWriter.answered` publishes a `groups` only after the archive's answer, and the mirror has only what was published. `Translator.from_memory` takes the mirror for all the plans, so the archive is not asked.

**Left to try.** Report each notice to the twin when it is sent to the archive.

**Test.** `tests/gateway/test_open_bugs_of_twins.py::test_a_client_that_resumes_at_the_twin_gets_a_plan_whose_answer_the_leader_never_had` is an expected failure.
