# LT4: A deposed gateway keeps its sound in memory, also after a deletion

State: open

Also: TN5

Found by: a tester of the limits, and a tester of the live path, on real processes

**How it showed.** A twin took over, and the meeting was deleted. Five minutes later all 50 sampled frames were still in the old leader's memory. Nobody is served them. Each takeover adds 2 to 6 MB: 80 took one gateway from 89 to 257 MB.

**Cause.** Seen in a dump of the heap. `keep_serving` runs `serve` again in the same process. aiohttp's `_cached_build_middleware` keeps 1,024 handlers, and so each old `LiveApi` with its gateway. No erasure reaches those.

**Left to try.** Let a deposed gateway `exec` itself, which costs the new twin the time of a start. Clearing that cache left one `Gateway` in the heap in place of five, but its name is private to aiohttp.

**Test.** `tests/gateway/test_open_bugs_of_the_process.py::test_a_deposed_gateways_sound_leaves_its_memory` is an expected failure. It passed once that cache was cleared.
