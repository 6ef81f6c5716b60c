"""The recipe's settings. `speaker.toml` beside this file holds those of the shipped weights."""

from pathlib import Path

import msgspec

from micmesh.common import InputError

SHIPPED = Path(__file__).with_name("speaker.toml")


class Config(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int
    held_out_readers: str
    favoured_readers: str
    favoured_weight: float
    voices: int
    synthetic_share: float
    channels: int
    dilations: list[int]
    processes: int
    steps: int
    voices_per_step: int
    noises_per_step: int
    learning_rate: float
    weight_decay: float
    contrastive_weight: float

    @staticmethod
    def read(file: Path) -> "Config":
        try:
            return msgspec.toml.decode(file.read_bytes(), type=Config)
        except msgspec.DecodeError as error:
            raise InputError(f"--config: {file}: {error}") from error
