"""Trains the tracker: `examples` from `rooms`, then the `detector` net, then the `association` net."""
