from micmesh.dsp.codec.samples_reference import interpolate as interpolate
from micmesh.dsp.codec.samples_reference import pack as pack
from micmesh.dsp.codec.samples_reference import unpack as unpack
