# KU21: With no fault, a room can offer over 4 Mbps for a second

State: open

Also: VE5

Found by: a reader of the known bugs, and a run of the whole venue

**How it showed.** [Six receptions](../filtered-signals.md) passed 3,800 kbps. Some seconds of the venue offered 4,465, where 4,000 are allowed.

**Cause.** Not traced in the venue. The receptions pass it at their start.

**Left to try.** Cap the start.

**Test.** None. It shows in some whole rooms with real filters, by the luck of their seeds, and no scripted trigger is known.
