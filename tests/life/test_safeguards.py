"""Whichever rule is taken out, a story fails that passes with it."""

from functools import partial

import pytest

from tests.life import test_old_folders as folders
from tests.life import test_rules as rules
from tests.life import test_two_proxies as proxies
from tests.life import test_wrong_dates as dates
from tests.life.safeguards import REMOVALS
from tests.proxy.knowledge import _blindness

pytestmark = pytest.mark.virtual

_RULES_BY_STORY = {
    partial(dates.test_new_sound_that_is_dated_under_an_old_erasure_is_kept, order="erase"): [
        "an erasure names a take"
    ],
    dates.test_an_erasures_margin_takes_nothing_from_after_a_power_cut_that_a_wrong_date_hides: [
        "two terms' clocks agree only if the nodes say so"
    ],
    rules.test_no_retention_destroys_anything_when_every_clock_leaps: [
        "no date ages a meeting",
        "no date alone expires a room",
        "dates withhold",
    ],
    partial(rules.test_nobody_gets_what_a_dead_gateway_recorded_after_a_close, ahead_s=86_400, proxy_restarts=True): [
        "no date places an order",
        "a stop withholds from its floor",
        "the archive's reader judges each frame",
    ],
    partial(folders.test_a_meeting_that_the_folder_lacks_expires_however_many_followed, later=0): [
        "meetings close and expire",
        "the disks are swept",
        "keepers erase",
    ],
    partial(
        dates.test_a_stop_parts_the_sound_rightly_though_the_rooms_clock_had_stepped_unseen,
        step_s=30,
        then="the proxy restarts",
    ): ["a stop destroys only from its ceiling"],
    rules.test_a_gateway_that_missed_a_close_and_an_opening_gives_each_meeting_its_own_sound: [
        "a stop destroys only until the next order",
        "a missed stop is erased",
        "a missed opening gets its sound",
    ],
    proxies.test_a_mute_that_is_cut_off_withholds_what_the_other_proxy_showed_as_listening: [
        "a stop spares what a proxy showed as listening"
    ],
    rules.test_a_gateway_that_finds_a_mute_in_the_archive_spares_what_followed_an_unmute: [
        "a stop destroys only what a proxy has since spoken for"
    ],
    rules.test_a_meeting_does_not_expire_at_a_gateway_that_may_have_missed_the_next_opening: [
        "only a proxy that has read the archive expires a meeting"
    ],
    partial(
        proxies.test_a_stop_at_a_replaced_proxy_destroys_no_later_meeting,
        stop="mute",
        reaches=("archive",),
        restarts=False,
    ): ["a stop from an old folder stops the room"],
    partial(rules.test_if_that_gateway_dies_a_deletion_only_withholds_what_followed_the_close, is_settled_first=True): [
        "a deletion ends at the close",
        "a deletion withholds what it has not seen",
    ],
    rules.test_a_talker_who_speaks_after_their_erasure_is_kept_though_no_gateway_placed_the_order: [
        "a search destroys only what came before its order"
    ],
    rules.test_a_stream_that_only_the_mesh_took_for_an_erased_talkers_is_withheld_and_kept: [
        "a guessed link widens no erasure"
    ],
    rules.test_a_gateway_that_has_missed_an_erasure_is_told_before_it_serves_a_client: [
        "a talker's erasure withholds until the search",
        "the gateway judges each frame",
        "a gateway is told before a client is served",
    ],
    partial(
        folders.test_a_backup_of_an_order_that_no_gateway_had_answered_does_not_undo_the_close,
        order="unmute",
        knows="the archive, later",
        proxys_knowledge=_blindness,
    ): ["an old folder switches no node on"],
    rules.test_nodes_tell_a_new_gateway_by_which_order_they_listen: ["nodes hand their orders on"],
    partial(rules.test_a_saved_frame_outlasts_any_one_disk, server=0): ["a frame is stored twice"],
}


@pytest.mark.slow
@pytest.mark.parametrize("rule", REMOVALS)
def test_a_story_notices_a_rule_that_is_taken_out(rule: str) -> None:
    (story,) = (it for it, its_rules in _RULES_BY_STORY.items() if rule in its_rules)
    story()
    with REMOVALS[rule].applied(), pytest.raises(AssertionError):
        story()
