*Current.*

# A library call

`micmesh separate` played its files to a whole simulated mesh, radio and all, so it needed the lab and could not be called
with an array. Now `offline/stages.py` runs the tracker, the grouping, one filter and the guard in a plain loop, and
`micmesh.separate`, `micmesh.Pipeline` and the command all use that.

`benchmarks/separate.py` has the rooms: 40 s, 8 to 16 microphones, 2 to 4 talkers, restless in half. On seeds 2000 to 2007 it
found the right number of talkers in all 8, and gained 11.3 dB in 14 s of one core.
