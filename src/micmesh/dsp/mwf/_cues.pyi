from micmesh.dsp.mwf.features_reference import guess as guess
from micmesh.dsp.mwf.features_reference import measure as measure
from micmesh.dsp.mwf.features_reference import refine as refine
from micmesh.dsp.mwf.features_reference import steer as steer
