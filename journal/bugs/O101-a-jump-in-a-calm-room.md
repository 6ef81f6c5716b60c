# O101: A stream jumped once in a room with no fault

State: open

Found by: the real day of the release, played by a developer.

**How it showed.** `micmesh check` found one `order_jump` in reception 900199, at 0e2a5134. The other 99 rooms had none.

**Cause.** It has not been traced to the system or to the checker. The run was not kept, and that seed is played only once.

**Fix.** None has been tried. A fix is left to try, once a room of another seed shows it.

**Test.** None, for the same reason.

**Cost.** None so far.
