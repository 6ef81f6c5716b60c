"""The front door: one address for a whole venue, and the page. It is a process of its own."""
