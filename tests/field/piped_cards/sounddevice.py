"""Stands in for PortAudio on a machine with no sound card. Each named pipe in $CARDS is a card that records."""

import os
from pathlib import Path

if not os.environ.get("CARDS"):
    raise OSError("PortAudio library not found")
_PIPES = sorted(Path(os.environ["CARDS"]).iterdir())


class PortAudioError(Exception):
    pass


def query_devices() -> list[dict[str, object]]:
    names = [f"USB Microphone: Audio (hw:{index},0)" for index in range(len(_PIPES))] + ["pulse", "default"]
    cards = [{"index": index, "name": name, "max_input_channels": 1} for index, name in enumerate(names)]
    return [*cards, {"index": len(cards), "name": "HDA Intel: HDMI (hw:9,3)", "max_input_channels": 0}]


class RawInputStream:
    def __init__(self, rate_hz: int, samples: int, device: str, channels: int, form: str) -> None:
        (self._pipe,) = (pipe for index, pipe in enumerate(_PIPES) if device == f"hw:{index},0")

    def start(self) -> None:
        self._file = self._pipe.open("rb")

    def read(self, samples: int) -> tuple[bytes, bool]:
        return self._file.read(2 * samples), False
