# O344: `micmesh archive delete` destroyed sound that was said after it

State: fixed

Found by: [the seeded stories of whole meetings](../life.md)

**How it showed.** The room was split, and one gateway's clock was an hour ahead. After `archive delete --all`, new frames of the other side were destroyed as they came. That would have gone on for an hour.

**Cause.** The command took a take with a lower term to be over, and erased it up to the newest frame on any clock. In a split such a take still records.

**Fix.** A take whose end no gateway has placed goes only as far as its own clock has surely come: its family's newest frame, or a reading plus that reading's age.

**Test.** `tests/life/test_archive_delete.py`.

**Cost.** If a dead gateway's clock has no successor and its ages were lost, frames that a keeper hands over after the command may stay.
