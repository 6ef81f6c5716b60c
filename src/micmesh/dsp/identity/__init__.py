"""Who is speaking. A track is a place and a talker is a person, and only `talkers.py` maps the one to the other."""
