# Q605: After a long run of faults, no client was told that the lab's room had closed

State: open

Found by: `python -m audit --moves --rooms 1 --seconds 720 --seed 460001`, in both of its runs, on starved cores. The second was at cc0e9a8e.

**How it showed.** The steady client had the last `end` and `saved` 0.5 s after the sound stopped. No client's connection was closed in the 15 s until the run ended. Only a lab's room closes, and nothing was lost.

**Cause.** Not traced. The steady client lacked the `saved` of 24 destroyed frames in 13 streams, and a server was dead. A feed searches the archive for those once more before it closes, which may have been too slow.
A short story on virtual time, with one such stream and a dead server, closes.

**Test.** None: only that audit shows it.
