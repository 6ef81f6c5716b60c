from micmesh.dsp.wiener.cues_twin import describe as describe
from micmesh.dsp.wiener.cues_twin import guess as guess
from micmesh.dsp.wiener.cues_twin import measure as measure
from micmesh.dsp.wiener.cues_twin import perceive as perceive
from micmesh.dsp.wiener.cues_twin import steer as steer
