"""Intervals that nodes and the gateway must agree on."""

REPLICA_SET_EVERY_S = 0.5  # the gateway names its keepers this often
REPORT_EVERY_S = 0.2  # and a keeper reports what it has synced this often
