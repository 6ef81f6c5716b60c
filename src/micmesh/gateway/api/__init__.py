"""A room's live API and its status. It passes on what the core has published, and decides nothing about frames."""
