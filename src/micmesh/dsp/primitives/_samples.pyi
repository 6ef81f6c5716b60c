from micmesh.dsp.codec.samples_reference import interpolate as interpolate
from micmesh.dsp.codec.samples_reference import predict as predict
from micmesh.dsp.codec.samples_reference import to_float16 as to_float16
