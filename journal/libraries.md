*Current.*

# What the archive assumes of obstore, S3 and NATS

Read were the documents in obstore 0.12.1's type stubs, nats-py's `js/manager.py` and `js/errors.py`, and excerpts of the NATS server's `consumer.go` and `jetstream_api.go`, of versions that may not be ours.
No real S3 service but SeaweedFS was tried. `tests/archive/test_buckets.py` has a small stand-in.

| Assumed | Found |
|---|---|
| obstore's listing has every page. | It does, against the stand-in. |
| obstore talks to the given address. | No: [OP3](bugs/OP3-a-variable-overruled-the-store.md). |
| A deletion is one `DELETE`. | No: it is `POST ?delete`, which some services lack. [AR2](bugs/AR2-what-a-bucket-was-assumed-to-do.md). |
| A 404 at a deletion means that the object is gone. | No: S3 reports success for a missing object, so a 404 may come from something else. AR2. |
| A deleted object is gone. | Not in a versioned bucket. AR2. |
| Retries are harmless. | obstore repeats after a 5xx or a dropped connection. No name is used twice, so a repeated write puts the same bytes. One that lands after an erasure is swept when its day is next tended. |
| No conditional write is needed. | None is made. Servers that draw a store's id at once each keep their own. |
| `stream_info` gives every subject. | Up to 100,000, and nats-py asks for no further page. A day has 5,760. |
| `streams_info` is paged. | It is, and the code follows the offset. |
| `delete_msg` overwrites. | nats-py never sends `no_erase`. It waits 5 s, whatever timeout it was given. |
| `NotFoundError` means that something is missing. | It is raised only for a 404. No responders is a 503. |
| Any status ends a listing. | No: [AR3](bugs/AR3-a-broken-listing-passed-for-whole.md). |
