"""A floor under rooms of two to four microphones, where the tracker may miss a person, or split one, or join two.

It has few delays to go by there, and one that jumps is another place to it. Levels and voices do not depend on delays,
so with the whole recording at hand they decide anew who spoke when. `measures` reads the sound, `turns` decides, and
`remix` gives each turn to its talker. See journal/small-rooms.md.
"""
