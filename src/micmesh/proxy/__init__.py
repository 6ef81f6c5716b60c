"""The reverse proxy (`micmesh door`): one address for a whole venue, and the web pages. It is a process of its own."""
