# TP1: A room's links outlived a change of the venue's secret

State: fixed

Found by: a tester of the operator's tools, on real processes

**How it showed.** After the secret was changed, Eve's token got 401, but the screen link that she had made still gave later meetings' captions. Her dead token was still listed.

**Cause.** Every note was sealed anew, so a link or a listed token counted as good unless it had expired or been revoked.

**Fix.** Those notes are read only under the present secret.

**Cost.** Posters must be printed again after a change of the secret.

**Test.** `tests/proxy/test_changed_secret.py::test_a_rooms_links_end_with_the_secret`.
