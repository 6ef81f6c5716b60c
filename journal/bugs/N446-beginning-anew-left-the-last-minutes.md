# N446: The documented way to begin a room anew left its last minutes, and their date

State: fixed

Found by: a tester of the operator's tools, with real processes.

**How it showed.** A room that was a year ahead was switched off soon after a meeting, and begun anew as the documents said. It was a year ahead again, and all 461 old frames were back in the emptied archive.

**Cause.** The documents named only the file `deleted-until`. The journal and the keepers hold frames for three minutes more.

**Fix.** They now say to empty the journal and each node's `sealed`.

**Test.** None, since only the documents changed. The finder's story was played again in that way.

**Cost.** None.
