"""Failover: a room has one leading gateway at a time, which fences out the others with a rising term, as in Raft."""
