"""Speech to text, for captions and for word error rates."""

from micmesh.client.asr.moonshine import Recogniser
from micmesh.client.asr.phrases import Phrase, PhraseCutter

__all__ = ["Phrase", "PhraseCutter", "Recogniser"]
