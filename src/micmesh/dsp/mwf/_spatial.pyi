from micmesh.dsp.mwf.spatial_reference import accumulate as accumulate
from micmesh.dsp.mwf.spatial_reference import fit as fit
from micmesh.dsp.mwf.spatial_reference import gather as gather
from micmesh.dsp.mwf.spatial_reference import spread as spread
from micmesh.dsp.mwf.spatial_reference import update as update

LANES: int
