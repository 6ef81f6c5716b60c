"""A second judge of a run's raw records, by each promise's strictest wording. No fault excuses a breach here.

It shares no check with the rest of the audit, so that one mistake cannot hide a breach from both.
"""
