"""A recogniser that needs no model and no processor time."""

from micmesh.common import Samples


class Counter:
    def transcribe(self, samples: Samples) -> str:
        return f"{len(samples)} samples of speech"
