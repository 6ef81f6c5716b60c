from micmesh.dsp.mwf.spatial_reference import fit as fit
from micmesh.dsp.mwf.spatial_reference import gather as gather
from micmesh.dsp.mwf.spatial_reference import reshape as reshape
from micmesh.dsp.mwf.spatial_reference import spread as spread

LANES: int
