"""A scenario in real time: every station a process, on one machine or several."""
