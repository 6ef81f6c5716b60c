from micmesh.client import Client
from micmesh.offline.pipeline import Pipeline
from micmesh.offline.separation import separate
from micmesh.offline.set_aside import MicrophoneWarning

__all__ = ["Client", "MicrophoneWarning", "Pipeline", "separate"]
__version__: str
