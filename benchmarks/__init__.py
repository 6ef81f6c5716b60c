"""Measurements that the journal cites. They are timed, so they are not tests."""
