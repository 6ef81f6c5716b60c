"""Through the whole life of meetings, only what an order covers is destroyed, and all that it demands is."""

from unittest.mock import patch

import pytest

from tests.life.proxy import Backup, Proxy
from tests.life.safeguards import REMOVALS
from tests.life.story import play
from tests.life.venue import Venue

_MOST_SEEDS = 150  # that are played without a safeguard, if a change has made its own seed harmless


def _require_no_breach(seed: int, **kind: bool) -> None:
    outcome = play(seed, **kind)
    assert not outcome.breach, "\n".join(outcome.told)


@pytest.mark.parametrize("seed", range(36))
def test_a_story_keeps_every_promise(seed: int) -> None:
    _require_no_breach(seed)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(100, 200, 25))
def test_more_stories_keep_every_promise(first: int) -> None:
    for seed in range(first, first + 25):
        _require_no_breach(seed)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_a_story_with_real_servers_keeps_every_promise(seed: int) -> None:
    _require_no_breach(seed, is_real=True)


@pytest.mark.parametrize("seed", [60691, 60714])
def test_a_story_that_once_left_ordered_sound_readable_keeps_every_promise(seed: int) -> None:
    _require_no_breach(seed)


@pytest.mark.parametrize("seed", [60467, 70116, 770074])
def test_a_story_that_once_destroyed_sound_with_no_order_keeps_every_promise(seed: int) -> None:
    _require_no_breach(seed)


def test_a_meeting_expires_though_three_restores_and_wrong_dates_come_between() -> None:
    _require_no_breach(85219)


def test_a_seed_always_tells_the_same_story() -> None:
    assert play(3) == play(3)


@pytest.mark.parametrize("safeguard", REMOVALS)
def test_the_stories_notice_a_safeguard_that_is_taken_out(safeguard: str) -> None:
    removal = REMOVALS[safeguard]

    def shows_it(seed: int) -> bool:
        with removal.applied():
            breach = play(seed).breach
        return bool(breach) and breach.startswith(removal.breach) and not play(seed).breach

    assert any(map(shows_it, (removal.seed, *range(_MOST_SEEDS))))


def test_a_talker_is_erased_from_the_other_streams_though_their_own_is_deleted_before_the_search() -> None:
    _require_no_breach(78076)


def test_sound_from_after_a_missed_stop_is_withheld_though_the_folder_is_restored_twice_meanwhile() -> None:
    """The backup is the one that was made during the close, whichever the seed would now draw."""

    async def restore(venue: Venue, proxy: Proxy, _: Backup) -> None:
        await really_restore(venue, proxy, min(proxy.backups, key=lambda it: abs(it.at_s - 191.54)))

    really_restore = Venue.restore
    with patch.object(Venue, "restore", restore):
        _require_no_breach(96768)


@pytest.mark.xfail(raises=AssertionError, reason="O302: by the room's clock there was no power cut")
def test_an_erasures_margin_takes_nothing_from_after_a_power_cut_that_a_wrong_date_hides() -> None:
    _require_no_breach(99924)


@pytest.mark.parametrize("seed", range(12))
def test_a_story_with_two_proxies_a_standby_and_splits_keeps_every_promise(seed: int) -> None:
    _require_no_breach(seed, is_redundant=True)
