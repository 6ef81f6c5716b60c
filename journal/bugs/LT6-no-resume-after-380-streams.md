# LT6: A client that names all its streams cannot resume after about 380

State: open

Found by: a tester of the limits, on real processes

**How it showed.** A meeting with 177 mutes had 386 streams. A client that named them all in `from=` and `saved=` was cut off with no answer, 3 times of 3. The reference only says that it may leave finished ones out. The Python client names few.

**Cause.** `MAX_LINE_BYTES` is 32,768, for "a thousand streams". But an id has about 40 bytes, and comes twice. The proxy takes 8 kB more than the gateway, and drops the connection in between.

**Left to try.** State the limit, and refuse at one place, with a reason that says to use `forgot=`.

**Test.** `tests/gateway/test_open_bugs_of_the_process.py::test_a_resume_that_names_420_streams_is_served_or_told_what_to_do` is an expected failure.
