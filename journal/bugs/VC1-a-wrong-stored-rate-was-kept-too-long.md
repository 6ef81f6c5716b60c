# VC1: A stored rate of another crystal was kept too long

State: fixed

Found by: CI, once one more byte in a request had moved a test's timing.

**How it showed.** A node that booted with a rate 123 ppm out was 251 µs wrong 3 s later, where 250 are allowed.

**Cause.** The filter that assumes nothing could overrule the stored rate only once it was sure to 20 ppm, which took over 3 s. It had shown the error half a second sooner.

**Fix.** It may from 30 ppm on. The two must still differ by five of its standard deviations. In five seeds, asking for fewer of those did not help the worst, which was 276 µs.

**Cost.** None was seen.

**Test.** `tests/protocol/test_timekeeper.py::test_a_stored_rate_of_another_crystal_is_given_up_before_it_does_harm`, unchanged.
