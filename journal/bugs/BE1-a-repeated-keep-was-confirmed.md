# BE1: A Keep that an Erase had crossed was confirmed by the next proxy

State: fixed

Found by: a tester of [AX4](AX4-an-erase-after-a-confirmed-keep.md)'s fix.

**How it showed.** With two real proxies, the library gave a Keep 10 ms after an Erase of the same doubt had gone to the other proxy. Both were answered 200, and the sound was destroyed, in six of seven tries. In 0.5.0, AX4 itself does that.

**Cause.** The Keep did learn of the Erase, and answered 503. But after a 503 the library and the pages ask the next proxy, under the same key. That one saw that the request had been carried out, and confirmed it without looking for an Erase. The fix's test gave each verdict once, with no key.

**Fix.** A Keep writes what it releases in its request's note, which had no text. Every try then ends with the same check.

**Cost.** A repeated Keep reads the archive once more. If the Erase was refused, the Keep holds, and is now unconfirmed at every try. A proxy of 0.5.0 still confirms a repeat.

**Test.** `tests/proxy/test_crossing_verdicts.py`.
