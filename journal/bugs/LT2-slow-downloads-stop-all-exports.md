# LT2: Four slow downloads leave every other export with no answer

State: open

Found by: a tester of the limits, on real processes

**How it showed.** Four clients read their exports at 100 kB/s. A fifth request got no answer until one ended. Guests can do this, and an hour's export takes five hours at that speed.

**Cause.** `Exporter.send` holds one of its four places while it sends, and not only while it makes the file. A request waits for a place with no limit.

**Left to try.** Free the place once the file is made, and refuse with a reason what must wait long. The places also bound the scratch disk, so that needs a bound of its own.

**Test.** `tests/proxy/test_open_bugs_of_outputs.py::test_four_slow_downloads_leave_a_fifth_export_an_answer` is an expected failure.
