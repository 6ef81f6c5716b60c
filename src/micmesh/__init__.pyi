from micmesh.client import Client
from micmesh.offline.pipeline import Pipeline
from micmesh.offline.separation import separate

__all__ = ["Client", "Pipeline", "separate"]
__version__: str
