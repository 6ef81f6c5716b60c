"""The Python client, captions and export."""
