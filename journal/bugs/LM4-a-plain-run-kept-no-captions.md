# LM4: A plain run of the lab kept no captions

State: fixed

Found by: a meeting of half an hour at f19b7a90

**How it showed.** After the close the transcript was made anew, and nothing said why.

**Cause.** Unless a scenario had `archive_hot_s`, the lab started bare NATS servers, which have no store for texts.

**Fix.** It always starts `micmesh archive-server`, as a venue does.

**Test.** `tests/lab/test_real_run.py::test_a_plain_runs_archive_has_a_store_for_its_captions`

**Cost.** Three more Python processes in a run, whatever its size.
