from micmesh.dsp.samples_twin import interpolate as interpolate
from micmesh.dsp.samples_twin import pack as pack
from micmesh.dsp.samples_twin import unpack as unpack
