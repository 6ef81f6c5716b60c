"""Moves what versions 0.3 and 0.3.1 stored, which is format 2, to format 3. It rewrites no sound."""
