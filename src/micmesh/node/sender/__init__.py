"""The sender role: a node buffers its own audio, sketches it for the tracker, and sends it while it is in a group."""
