"""Holds a run against the promises and measures it, from what a client recorded and the simulator's truth.

It shares no code with the nodes, and believes no figure that they report about their own sound or timing.
Times are seconds from the room's sample 0, and positions are samples on the room's true clock.
"""
