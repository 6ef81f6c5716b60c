"""The training recipe, as `recipe.toml` has it."""

from pathlib import Path

import msgspec

from micmesh.common import InputError

DEFAULT_RECIPE = Path(__file__).with_name("recipe.toml")


class LossWeights(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Beside the error of the voices, whose weight is 1."""

    promise: float  # of frames that miss it, or nearly
    margin: float  # of frames whose margin is too thin for the guard to trust
    powers: float
    activity: float
    risk: float
    # Off, since only the last stage was trained with it, and its gain was not measured apart from that stage's. Give it
    # to repeat that stage. See journal/filter-in-wide-rooms.md.
    spectrum: float = 0.0  # of compressed magnitudes


class Stage(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Some steps on one set of rooms. Each stage starts from the weights that the one before left."""

    first_seed: int
    rooms: int
    duration_s: float
    tidy_share: float  # of rooms with still mouths, ideal microphones, and no sound but voices and ventilation
    oracle_share: float  # of rooms whose tracks are made with the truth's help; the real tracker makes the rest
    synthetic_share: float  # of rooms with the synthetic voices that the demo uses
    steps: int
    frames_per_step: int  # of each worker, in a room of middling cost
    learning_rate: float
    loss: LossWeights
    # Off, since a stage should finish lowering its rate. It gains nothing that was measured, and is given only to
    # repeat a stage that was cut short. See journal/filter-in-wide-rooms.md.
    stop_after: int | None = None  # so many of the steps, and leave the next stage to finish lowering the rate
    # Off, since it is off on the mesh. Such training gained 0.5 ± 0.4 dB there. Turn it on only for the weights of
    # `--danse`. See journal/danse-between-groups.md.
    danse: bool = False  # a head has its own group's signals, and one fused signal from each other group


class Calibration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The last stage: the whole mesh runs in some rooms, and the risk head alone learns from what its heads saw."""

    first_seed: int
    rooms: int
    duration_s: float
    tidy_share: float
    steps: int
    learning_rate: float
    weight_decay: float
    noise: float  # on the evidence, drawn once a span, so that the head cannot tell the rooms apart
    # Off, since it is off on the mesh, and a first trial gained nothing: 3.65 dB and 282 misses, against 3.96 and 265.
    # Turn it on only to try that again. See journal/danse-between-groups.md.
    danse: bool = False  # the mesh runs with `--danse`, and with the weights for it


class Recipe(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    seed: int
    stage: list[Stage]
    calibration: Calibration


def load_recipe(path: Path) -> Recipe:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=Recipe)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from None
