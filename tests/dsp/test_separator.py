"""The separator on small made-up rooms."""

from collections.abc import Callable, Mapping
from functools import cache

import numpy as np
import pytest
from scipy.signal import butter, sosfiltfilt

from micmesh.dsp.guard.decision import is_faint
from micmesh.dsp.mwf.estimate import Channel, Estimate
from micmesh.dsp.mwf.grid import analyse, synthesise
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.primitives.stft import OVERLAP
from micmesh.dsp.primitives.units import BLOCK, RATE_HZ, Samples
from micmesh.lab.training.filter.solo import SoloGuard
from tests.dsp.toy_room import LATE, SLOTS, Room, frames_of, room

pytestmark = pytest.mark.virtual


def channels(count: int) -> list[Channel]:
    return [(node, 0) for node in range(count)]


def references(count: int) -> dict[int, Channel]:
    return {100 + talker: (talker, 0) for talker in range(count)}


Meddler = Callable[[Separator, int, dict[Channel, Samples]], Mapping[Channel, Samples] | None]


def run(mics: Samples, talkers: int = 3, meddle: Meddler | None = None) -> list[Estimate]:
    """Talker 0's estimates by slot. `meddle` may rearrange, change a slot's blocks, or return repairs."""
    separator, estimates = Separator(), []
    separator.arrange(channels(len(mics)), references(talkers), [100])
    separator.aim(room(talkers, len(mics)).paths)
    for slot in range(mics.shape[1]):
        blocks = dict(zip(channels(len(mics)), mics[:, slot], strict=True))
        repaired = meddle(separator, slot, blocks) if meddle else None
        estimates.append(separator.push(blocks, repaired or {})[100])
    return estimates[1:]


def voices(estimates: list[Estimate]) -> Samples:
    return np.array([estimate.voice for estimate in estimates])


def gain_db(estimates: list[Estimate], scene: Room, slots: slice = LATE) -> float:
    """Over the reference, with no rescaling and no realignment."""
    before, after = (
        np.square(heard[slots] - scene.voice[slots]).sum() for heard in (frames_of(scene.mics[0]), voices(estimates))
    )
    return float(10 * np.log10(before / after))


@cache
def undisturbed() -> list[Estimate]:
    return run(room().mics)


def passthrough_error_db(lowest_hz: float) -> float:
    """Above that frequency, over a deep voice that stops and starts."""
    samples = np.arange(20 * BLOCK)
    voice = np.sin(2 * np.pi * 93 * samples / RATE_HZ) * np.sin(2 * np.pi * 2.3 * samples / RATE_HZ) ** 2
    blocks, separator = voice.astype(np.float32).reshape(-1, BLOCK), Separator()
    separator.arrange(channels(1), references(1), [100])
    plain = np.concatenate([separator.push({(0, 0): block}, {})[100].voice for block in blocks][1:])
    error = sosfiltfilt(
        butter(4, lowest_hz, "highpass", fs=RATE_HZ, output="sos"), plain - frames_of(blocks)[:-1].ravel()
    )
    return float(10 * np.log10(error[2 * BLOCK : -2 * BLOCK].var() / voice.var()))


def test_a_passthrough_of_a_deep_voice_has_no_click_between_its_frames() -> None:
    assert passthrough_error_db(300) < -75


def test_a_passthrough_of_a_deep_voice_is_exact_enough_for_any_microphone() -> None:
    """A datagram holds such a frame finely enough for a microphone with 65 dB of SNR."""
    assert passthrough_error_db(100) < -71


@pytest.mark.parametrize(
    ("thump", "floor_rms", "is_marked"), [(0.05, 2e-4, True), (0, 2e-4, False), (0.05, 3e-3, False)]
)
def test_a_very_clean_passthrough_is_marked_if_it_has_lost_a_plosives_thump(thump, floor_rms, is_marked) -> None:
    seconds = np.arange(4 * BLOCK).reshape(-1, BLOCK) / RATE_HZ
    blocks = 0.1 * np.sin(2 * np.pi * 140 * seconds) + thump * np.sin(2 * np.pi * 55 * seconds)
    separator = Separator()
    separator.arrange(channels(1), references(1), [100])
    *_, estimate = (separator.push({(0, 0): block}, {})[100] for block in blocks.astype(np.float32))
    assert is_faint(SoloGuard(1).decide(estimate), floor_rms) == is_marked


def test_the_transform_gives_back_a_tone_exactly() -> None:
    tone = np.sin(0.3 * np.arange(3 * BLOCK)).astype(np.float32)
    first, second = (synthesise(analyse(window)) for window in (tone[: 2 * BLOCK], tone[BLOCK:]))
    second[:OVERLAP] += first[BLOCK:]
    np.testing.assert_allclose(second[:BLOCK], frames_of(tone)[1], atol=1e-3)


@pytest.mark.slow
def test_a_talker_among_three_is_much_cleaner_than_at_the_reference() -> None:
    assert gain_db(undisturbed(), room()) > 12


def foretold_error(estimate: Estimate) -> float:
    assert estimate.outlook and estimate.reference is not None
    return float(np.exp(estimate.outlook.log_errors[0]) * estimate.reference.var())


def test_the_predicted_error_is_near_the_true_one() -> None:
    predicted = np.mean([foretold_error(estimate) for estimate in undisturbed()[LATE]])
    actual = np.mean(np.square(voices(undisturbed())[LATE] - room().voice[LATE]))
    assert abs(10 * np.log10(predicted / actual)) < 8


def test_it_knows_when_its_talker_speaks() -> None:
    active = np.array([estimate.active for estimate in undisturbed()])
    energy = np.square(room().voice[:-1]).sum(1)
    assert np.median(active[55:105]) < 0.05
    assert np.median(active[energy > 0.01 * energy[LATE].mean()]) > 0.9


def test_one_node_alone_is_never_filtered() -> None:
    separator = Separator()
    separator.arrange([(0, 0), (0, 1)], references(1), [100])
    for slot in range(4):
        estimate = separator.push({(0, mic): room().mics[mic, slot] for mic in range(2)}, {})[100]
    assert estimate.outlook is None


def moved_to(node: int, from_slot: int, heard_before: bool = True) -> Estimate:
    """Talker 0's frame that slot 150 completes, in a run in which its reference changes to that node."""

    def move(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        separator.arrange(channels(6), references(3) | {100: (node if slot >= from_slot else 0, 0)}, [100])
        if slot == 148 and not heard_before:
            del blocks[node, 0]

    return run(room().mics[:, :151], meddle=move)[-1]


@pytest.mark.parametrize("heard_before", [True, False])
def test_a_frame_that_straddles_a_change_of_reference_is_filtered_all_the_same(heard_before: bool) -> None:
    settled, straddling = moved_to(3, 140), moved_to(3, 150, heard_before)
    assert straddling.outlook and settled.reference is not None
    assert (straddling.voice - settled.voice).var() < 0.2 * (settled.reference - settled.voice).var()


def test_the_first_frame_after_a_spell_of_loss_is_filtered_without_a_tail() -> None:
    def deafen(_: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        for channel in channels(6)[1:] if slot == 148 else ():
            del blocks[channel]

    *_, lost, after = run(room().mics[:, :151], meddle=deafen)
    assert lost.outlook is None and after.outlook and after.reference is not None
    assert (after.voice - room().voice[149]).var() < 0.2 * (after.reference - room().voice[149]).var()


@pytest.mark.parametrize("scale", [2**-12, 2**15])
def test_the_level_makes_no_difference(scale: float) -> None:
    scaled, plain = voices(run(room().mics * np.float32(scale))) / scale, voices(undisturbed())
    assert np.square(scaled - plain).sum() < 1e-4 * np.square(plain).sum()


def test_a_frame_depends_on_nothing_beyond_the_two_blocks_that_it_straddles() -> None:
    changed = room().mics[:, :140].copy()
    changed[:, 135:] *= -2
    same = (voices(run(changed)) == voices(undisturbed())[:139]).all(1)
    assert same[:134].all()
    assert not same[134]


def test_lost_blocks_are_left_out_and_cost_little() -> None:
    def lose(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        if slot % 4 == 0:
            del blocks[1 + slot // 4 % 5, 0]

    assert gain_db(run(room().mics, meddle=lose), room()) > gain_db(undisturbed(), room()) - 4


def test_a_repaired_block_serves_the_next_window_and_a_lost_one_is_not_named() -> None:
    def lose(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> dict[Channel, Samples]:
        if slot == 20:
            del blocks[4, 0], blocks[5, 0]
        return {(4, 0): room().mics[4, 20]} if slot == 21 else {}

    assert run(room().mics[:, :23], meddle=lose)[20].channels == tuple(channels(5))


def test_reordering_channels_and_talkers_keeps_all_that_was_learned() -> None:
    def reorder(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        if slot == 128:
            separator.arrange([(n, 0) for n in (0, 5, 2, 4, 1, 3)], dict(reversed(references(3).items())), [100])

    soon = slice(128, 136)
    assert gain_db(run(room().mics[:, :140], meddle=reorder), room(), soon) > gain_db(undisturbed(), room(), soon) - 1


def test_channels_that_were_unheard_for_seconds_are_useful_at_once_when_they_return() -> None:
    def drop(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        for channel in channels(6)[3:] if 110 <= slot < 140 else ():
            del blocks[channel]

    soon = slice(142, 150)
    assert gain_db(run(room().mics[:, :152], meddle=drop), room(), soon) > gain_db(undisturbed(), room(), soon) - 3


def test_talkers_who_are_discovered_late_do_not_spoil_the_first() -> None:
    def discover(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        separator.arrange(channels(6), references(1 + (slot >= 66) + (slot >= 100)), [100])

    assert gain_db(run(room().mics, meddle=discover), room()) > 9


def test_talkers_whom_levels_cannot_tell_apart_are_known_by_their_direct_paths() -> None:
    scene = room(elsewhere=1)
    assert gain_db(run(scene.mics, meddle=lambda separator, slot, blocks: separator.aim(scene.paths)), scene) > 10


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["dead", "loud", "clipping", "constant", "copy", "nan"])
def test_one_broken_microphone_does_not_break_the_filter(fault: str) -> None:
    mics = room().mics.copy()
    broken = {
        "dead": 0,
        "loud": 100 * mics[4],
        "clipping": (30 * mics[4]).clip(-0.1, 0.1),
        "constant": 0.5,
        "copy": mics[0],
        "nan": np.nan,
    }
    mics[4] = broken[fault]
    assert gain_db(run(mics), room()) > 9


def test_a_reference_far_fainter_than_the_rest_still_gets_its_own_scale() -> None:
    faint = Room(room().mics.copy(), room().voice / np.float32(50), {})
    faint.mics[0] /= 50
    assert gain_db(run(faint.mics), faint) > 9


def test_it_separates_with_no_paths_too() -> None:
    assert gain_db(run(room().mics, meddle=lambda separator, slot, blocks: separator.aim({})), room()) > 9


@pytest.mark.slow
def test_a_channel_that_never_arrives_does_not_swell_in_the_covariances() -> None:
    separator = Separator()
    separator.arrange(channels(7), references(3), [100])
    for slot in range(4 * SLOTS):
        separator.push(dict(zip(channels(6), room().mics[:, slot % SLOTS], strict=True)), {})
    for band in separator.filter.model.bands:
        assert 1e-3 < np.median([band.levels(talker)[-1] for talker in range(3)]) < 10


def test_the_plain_reference_spans_the_same_samples_as_the_voice() -> None:
    plain, heard = np.array([estimate.reference for estimate in undisturbed()]), frames_of(room().mics[0])[:-1]
    assert np.square(plain - heard).sum() < 0.01 * np.square(heard).sum()


def test_digital_silence_gives_silence_and_forgets_nothing() -> None:
    mics = room().mics.copy()
    mics[:, 112:126] = 0
    estimates = run(mics)
    assert not voices(estimates)[113:125].any()
    assert gain_db(estimates, room()) > gain_db(undisturbed(), room()) - 2


def test_after_a_gap_nothing_from_before_it_is_heard() -> None:
    def gap(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        separator.skip(50 * (slot == 20))

    first, second = run(room().mics[:, :22], meddle=gap)[19:]
    assert first.reference is None
    assert not first.voice.any()
    assert np.square(second.voice - room().voice[20]).sum() < 0.1 * np.square(room().voice[20]).sum()


def test_a_model_that_has_overflowed_heals() -> None:
    def spoil(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        if slot == 5:
            separator.filter.model.bands[0].scms.view(np.float32)[0] = np.inf

    estimates = run(room().mics, meddle=spoil)
    assert np.isfinite(voices(estimates)).all()
    assert gain_db(estimates, room()) > 9


@pytest.mark.slow
@pytest.mark.parametrize(("talkers", "mics"), [(1, 1), (1, 2), (2, 2), (1, 4), (12, 24)])
def test_a_talker_alone_comes_through_whatever_the_size(talkers: int, mics: int) -> None:
    scene, alone = room(talkers, mics), slice(14, 40)
    error = voices(run(scene.mics[:, :42], talkers))[alone] - scene.voice[alone]
    assert np.square(error).sum() < 0.03 * np.square(scene.voice[alone]).sum()


def test_a_stream_is_mature_only_once_its_own_talker_has_spoken() -> None:
    mature = {}

    def ask(separator: Separator, slot: int, blocks: dict[Channel, Samples]) -> None:
        mature[slot] = separator.is_mature(100), separator.is_mature(103), separator.is_mature(999)

    run(room(4, 8).mics, 4, ask)
    assert mature[20] == (False, False, False)
    assert mature[SLOTS - 1] == (True, False, False)


def test_a_forgotten_talker_is_learned_afresh_and_the_others_are_kept() -> None:
    def meddle(separator: Separator, slot: int, _: dict[Channel, Samples]) -> None:
        if slot == 60:  # talker 1 is speaking
            assert [separator.speaking_chance(stream) > 0.1 for stream in (101, 102, 999)] == [True, False, True]
        if slot == 160:
            separator.forget(101)
            separator.arrange(channels(6), references(3), [100])
            assert [separator.is_mature(stream) for stream in (100, 101)] == [True, False]

    assert np.isfinite(run(room().mics, meddle=meddle)[-1].voice).all()


@pytest.mark.slow
def test_quiet_rivals_sleep_and_those_who_speak_again_are_still_removed() -> None:
    scene, awake = room(talkers=9, mics=12), []
    estimates = run(scene.mics, 9, lambda separator, *_: awake.append(len(separator.filter.network.awake)))
    assert np.median(awake[60:110]) <= 7, "of nine talkers and the noise, while they take turns"
    assert gain_db(estimates, scene) > 12


def test_an_estimate_says_for_half_a_second_that_the_tracker_heard_its_place_unless_a_rival_speaks() -> None:
    def hear(separator: Separator, slot: int, _: object) -> None:
        if slot in (20, 60):  # in talker 0's turn, and in talker 1's
            separator.aim({**room().paths, 100: {**room().paths[100], 5: (float(slot), 0.01)}})

    tracked = [slot for slot, it in enumerate(run(room().mics[:, :70], meddle=hear), 1) if it.is_tracked]
    assert tracked == [*range(20, 27)]


def test_a_new_talker_does_not_make_a_head_move_what_it_knows_of_the_others() -> None:
    separator = Separator()
    separator.arrange(channels(24), references(1), [100])
    first = [band.scms for band in separator.filter.model.bands]
    for talkers in range(2, 12):  # any more would widen the high band
        separator.arrange(channels(24), references(talkers), [100])
    assert all(band.scms is scms for band, scms in zip(separator.filter.model.bands, first, strict=True))
