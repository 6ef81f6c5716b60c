"""Speech to text, for captions and for word error rates."""

from micmesh.client.asr.moonshine import Recogniser
from micmesh.client.asr.phrases import Phrase, PhraseCutter
from micmesh.client.asr.plugin import Transcribe, load_recogniser

__all__ = ["Phrase", "PhraseCutter", "Recogniser", "Transcribe", "load_recogniser"]
