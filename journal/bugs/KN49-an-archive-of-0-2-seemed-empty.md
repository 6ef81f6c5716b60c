# KN49: An archive of 0.2 passed for an empty one

State: fixed

Found by: a reader of the journal. It was shown with an archive that the code before 8310d6a6 wrote.

**How it showed.** With no token, the servers started on its folders, changed files there, and listed no room. With one, they advised emptying the folder.

**Cause.** 0.2 ran a NATS cluster, and a lone server passes over a cluster's streams.

**Fix.** A server refuses such a folder before it writes anything. Only 0.2 can export it, as before.

**Cost.** None.

**Test.** `tests/archive/test_store_settings.py::test_the_folder_of_a_cluster_of_0_2_is_refused_and_left_as_it_is`
