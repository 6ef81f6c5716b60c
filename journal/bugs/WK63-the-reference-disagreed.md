# WK63: The help and `openapi.yaml` lacked fields that the reference has

State: fixed

Found by: a reading of the documents, at 7da82d50

**How it showed.** `captions --help` gave five fields, and `openapi.yaml` lacked `lacking`, `latest` and `-clear`.

**Cause.** They were not updated with those changes.

**Fix.** They are now.

**Cost.** None.

**Test.** None, since only words changed.
