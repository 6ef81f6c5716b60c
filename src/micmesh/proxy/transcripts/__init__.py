"""Each meeting's transcript: how its lines are stored, completed, corrected and searched."""
