# B10: Commands exited with 0 though their job was not done

State: fixed

Found by: the review of 0b20f5c, in its part on saving.

**How it showed.** `verify` passed an archive whose oldest frames were lost. `verify` and `scrub` passed a dead server, and
`scrub` said "repaired" for 11 of 200 damaged disks that it had not repaired. Going through the other commands showed more:
`delete` and `retain` did not mention a silent server, `list` took one empty server for an empty archive, a segment with no
frames could be lost unmentioned, and `meeting mute`, `close`, `erase` and `delete` exited with 0 while unconfirmed or
unfinished.

**Cause.** Each reported the work that it had got to, and not what it had been asked.

**Fix.** `verify` reads the span that was asked for. `scrub` reads back its repairs. Every `archive` command names a silent
server that matters to it, says if it was given fewer than three, and exits with 1 or 2 unless its job is whole.

**Test.** All of `tests/archive/test_honest_commands.py`

**Cost.** A scrub that repairs reads everything again. Scripts see new exit statuses.
