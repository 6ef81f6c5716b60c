*Current.*

# Covering a stall

A room whose host steals a fifth of its time lost 7 to 9 dB. Most of that was the room's own doing: it shed its second head and most of its senders, and its heads waited for the most stalled sender.
[docs/internals/overload.md](../docs/internals/overload.md#covering-a-stall) has the design.
