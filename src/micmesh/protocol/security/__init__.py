"""Who belongs to a room and how they prove it: keys, rosters, enrolment, and encryption on the air and on disk."""
