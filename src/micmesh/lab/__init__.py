"""The lab: scenarios, simulated rooms, the emulated radio, faults, and runs in real and virtual time."""
