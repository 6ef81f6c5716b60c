# WK44: Titles were said to be lost if no folder is kept at a change of the secret

State: closed, not reproduced

Found by: a reader of the journal and the documents

**What was tried.** A proxy with an empty folder and a new secret cannot read the old titles, as must be: the archive is not to read them either. But nothing is lost.
Since [UP2](UP2-a-change-of-the-secret-undoes-orders.md) no note replaces one under another secret. Starting any proxy once with the old secret, and then with the new, brings them back. The manual now says so.

**Test.** `tests/proxy/test_changed_secret.py::test_titles_come_back_with_the_old_secret_though_no_folder_was_kept_at_its_change`.
