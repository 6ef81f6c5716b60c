"""Speech to text, for captions and for word error rates."""

from micmesh.client.asr.loading import load_recogniser
from micmesh.client.asr.moonshine import Recogniser
from micmesh.client.asr.passes import Passes, Transcribe
from micmesh.client.asr.phrases import Phrase, PhraseCutter

__all__ = ["Passes", "Phrase", "PhraseCutter", "Recogniser", "Transcribe", "load_recogniser"]
