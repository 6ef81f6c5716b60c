"""What every node does with its own sound: tapes it, sketches it, and sends it while it is a member."""
