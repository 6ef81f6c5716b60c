"""What people have ordered in a room, and what follows from it for each frame. docs/internals/orders.md has the rules.

Nothing here does I/O or reads a clock of its own. Proxies, gateways and the archive all hold a `Ledger` of facts, and
merge each other's. Whether the room listens, and whether a frame is served, are pure functions of those facts.
"""
