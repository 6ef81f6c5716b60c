"""Speaker recognition: whose voice a piece of sound is, and whether it is speech at all."""
