# LT5: Readers of history make another client's live frames late

State: open

Found by: a tester of the limits, on real processes

**How it showed.** With 20 minutes of history, 24 readers made 129 of 626 live frames over 350 ms old, up to 0.79 s. With 100, saving fell 8 s behind. It showed in 4 runs of 4. As many live listeners made none late.

**Cause.** From reading. `Feed._read` decodes and sends each reader's pages on the loop that also plays out. Nothing bounds their share.

**Left to try.** Give history a fixed share of the gateway's time, or a process of its own.

**Test.** None. It is a figure of real processes, and no test asserts on wall-clock speed.
