"""Speech to text, for captions and for word error rates."""

from micmesh.recognition.moonshine import Recogniser
from micmesh.recognition.phrases import Phrase, PhraseCutter

__all__ = ["Phrase", "PhraseCutter", "Recogniser"]
