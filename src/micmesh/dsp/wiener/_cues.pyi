from micmesh.dsp.wiener.cues_twin import guess as guess
from micmesh.dsp.wiener.cues_twin import measure as measure
from micmesh.dsp.wiener.cues_twin import refine as refine
from micmesh.dsp.wiener.cues_twin import steer as steer
