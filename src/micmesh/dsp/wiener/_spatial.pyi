from micmesh.dsp.wiener.spatial_twin import fit as fit
from micmesh.dsp.wiener.spatial_twin import gather as gather
from micmesh.dsp.wiener.spatial_twin import reshape as reshape
from micmesh.dsp.wiener.spatial_twin import spread as spread

LANES: int
