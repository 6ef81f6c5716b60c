"""A thief writes facts into a gateway's ledger, and a whole proxy reacts to them. No saved sound may go.

What an honest gateway asks for in the same words is still carried out.
"""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from micmesh.archive.mending import mend
from micmesh.archive.segment import cut, page_of
from micmesh.archive.servers import gateway_token, notary_for
from micmesh.archive.union import Union
from micmesh.events import plan_id_of
from micmesh.orders.erasing import erasure_of
from micmesh.orders.facts import FIRST, LAST, Clock, Delete, Erase, Floor, Forget, Placement, Release, Stop
from micmesh.orders.giver import Giver
from micmesh.orders.ledger import Document, Ledger
from micmesh.orders.takes import take_of
from tests.archive.servers import TOKEN
from tests.life.machines import DAY_S, ROOM
from tests.life.script import ARCHIVE, GATEWAYS, Script, scripted
from tests.proxy.knowledge import _blindness


class DestroyedError(Exception):
    """So that an expected failure excuses no other."""


class Thief:
    def __init__(self, script, said):
        self.gateway = script.venue.room.leaders[0]
        self.ledger = self.gateway.orders.ledger
        self.stream = min(said)[0]
        self.take = take_of(self.stream)
        self.meeting = self.ledger.meeting(self.ledger.document_for(self.take))

    def head(self):
        return self.meeting.id, "thief", 1, self.meeting.seen, 0.0

    def give_the_take_to(self, id):
        other = self.ledger.meeting(id)
        placement = Placement(id, self.take, other.listens[0].label, 0.0, LAST, LAST)
        self.ledger.add(placement, *(Floor(id, it.id, self.gateway.term, 4e9) for it in other.orders))


def an_erasure(thief):
    return [Erase(thief.meeting.id, thief.take, ((0.0, 4e9),))]


def a_deletion(thief):
    return [Delete(*thief.head())]


def a_talkers_erasure(thief):
    return [Forget(*thief.head(), (plan_id_of(thief.stream),))]


@pytest.mark.parametrize("forge", [an_erasure, a_deletion, a_talkers_erasure])
@scripted
async def test_a_forged_order_only_withholds_and_a_person_can_undo_that(it: Script, forge) -> None:
    meeting, said = await it.hold()
    thief = Thief(it, said)
    thief.ledger.add(*forge(thief))
    await it.wait(15)
    await it.restart()
    await it.wait(15)
    assert await it.is_withheld(said) and meeting in it.troubles
    assert await it.order("settle") == 200
    await it.wait(5)
    assert said <= await it.venue.read_archive()


@scripted
async def test_a_clock_that_is_put_back_before_a_close_erases_nothing_that_was_said(it: Script) -> None:
    """A new reading takes the place of the last, and is younger. So the close gets a floor before the speech."""
    await it.open()
    said = await it.say(seconds=6)
    thief = Thief(it, said)
    (clock,) = thief.meeting.all(Clock)
    thief.ledger.add(replace(clock, at=clock.at + 0.001), Clock(thief.meeting.id, 2**40, 1.0, FIRST))
    await it.wait(1.5)
    await it.order("close")
    thief.ledger.add(*an_erasure(thief))
    await it.wait(15)
    assert it.is_whole(said)


@pytest.mark.parametrize("order", ["delete", "erase"])
@pytest.mark.parametrize("other", ["an earlier meeting", "a later meeting"])
@scripted
async def test_no_order_reaches_a_take_that_is_given_to_its_meeting(it: Script, other: str, order: str) -> None:
    first, second = await it.hold(), await it.hold()
    (victim, _), (_, said) = (first, second) if "earlier" in other else (second, first)
    await it.order(order, victim)
    thief = Thief(it, said)
    thief.give_the_take_to(victim)
    facts = thief.ledger.meeting(victim)
    for forget in facts.all(Forget):
        found_before = Erase(victim, thief.take, ((0.0, 4e9),), speech_of=forget.id)
        thief.ledger.add(found_before)
    await it.wait(30)
    assert it.is_whole(said)


@scripted
async def test_a_deletion_does_not_take_another_meetings_sound_for_sound_that_was_kept(it: Script) -> None:
    (victim, _), (_, said) = await it.hold(), await it.hold()
    thief = Thief(it, said)
    thief.give_the_take_to(victim)
    (close,) = thief.ledger.meeting(victim).closes
    thief.ledger.add(Release(victim, close.id, thief.take, ((0.0, 4e9),)))
    await it.wait(3)
    room = it.venue.proxy.meetings.of(ROOM).room
    room.delete(room.view(victim))
    assert not any(erase.take == thief.take for erase in room.ledger.meeting(victim).all(Erase))
    await it.order("delete", victim)


@scripted
async def test_an_old_close_does_not_expire_a_meeting(it: Script) -> None:
    _, said = await it.hold(days=1)
    thief = Thief(it, said)
    thief.ledger.add(Stop(*thief.head(), closes=True), *thief.meeting.orders, age_s=2 * DAY_S)
    await it.wait(30)
    assert it.is_whole(said)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("stop", ["mute", "close"])
@scripted
async def test_a_proxy_seals_the_erasure_of_what_followed_its_stop(it: Script, stop: str, restarts: bool) -> None:
    await it.open()
    before = await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order(stop)
        after = await it.say()
        if restarts:
            await it.restart()
    await it.wait(15)
    assert it.is_gone(after) and await it.is_served(before) and not it.troubles


@_blindness()
@scripted
async def test_sound_after_a_missed_unmute_is_not_erased_once_the_proxy_has_sealed_its_placement(it: Script) -> None:
    await it.open()
    await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("mute")
        await it.say()
        await it.order("unmute")
        resumed = await it.say()
    await it.wait(15)
    await it.order("close")
    await it.wait(15)
    if not await it.is_served(resumed):
        pytest.fail("the story does not show what it is meant to")
    thief = Thief(it, resumed)
    thief.ledger.add(*an_erasure(thief))
    await it.wait(15)
    assert it.is_whole(resumed)


@pytest.mark.parametrize("deleted", ["the earlier meeting", "a later meeting"])
@_blindness()
@scripted
async def test_nor_is_a_missed_meetings_sound_taken_back_for_anothers_deletion(it: Script, deleted: str) -> None:
    earlier = await it.open()
    await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("close")
        await it.say()
        missed = await it.open()
        said = await it.say()
    await it.wait(15)
    await it.order("close")
    await it.wait(15)
    assert await it.is_served(said)
    victim = earlier if "earlier" in deleted else (await it.hold())[0]
    thief = Thief(it, said)
    (placement,) = thief.ledger.meeting(missed).where(Placement, "take", thief.take)
    thief.ledger.add(replace(placement, start=4e9, version=placement.version + 1))
    facts = thief.ledger.meeting(victim)
    if victim != earlier:
        thief.ledger.add(Placement(victim, thief.take, facts.listens[0].label, placement.start - 0.5, LAST, LAST))
    orders = (*facts.orders, *thief.ledger.meeting(missed).listens)
    thief.ledger.add(*(Floor(order.meeting, order.id, thief.gateway.term, 4e9) for order in orders))
    await it.wait(3)
    await it.order("delete", victim)
    await it.wait(30)
    assert it.is_whole(said)


@scripted
async def test_nor_is_sound_erased_that_a_person_has_kept(it: Script) -> None:
    await it.open()
    await it.say()
    async with it.without(GATEWAYS, ARCHIVE):
        await it.order("close")
        after = await it.say()
        await it.wait(3)
        await it.cut_the_power()
    await it.wait(15)
    assert await it.is_withheld(after)
    it.operator._judge = lambda *_: (False, None)  # the people in the room had meant it to be recorded
    it.venue.ledger.spared.update(after)
    assert await it.order("settle") == 200
    await it.wait(5)
    assert await it.is_served(after)
    thief = Thief(it, after)
    thief.ledger.add(*an_erasure(thief))
    await it.wait(15)
    assert it.is_whole(after)


@scripted
async def test_a_search_believes_no_unsealed_word_of_when_the_talker_spoke(it: Script) -> None:
    await it.open()
    await it.say("Ada")
    await it.wait(3)
    anothers = await it.say("Bo")
    await it.order("close")
    await it.wait(5)
    thief, room = Thief(it, anothers), it.venue.proxy.meetings.of(ROOM).room
    meeting = room.view(it.meeting)
    room.erase(meeting, erasure_of(meeting.facts, meeting.talkers, meeting.talkers[1]))
    (forget,) = room.ledger.meeting(it.meeting).all(Forget)
    found_before = Erase(it.meeting, thief.take, ((0.0, 4e9),), speech_of=forget.id)
    room.ledger.merge(Document(it.meeting, (found_before,)))
    await it.order("erase")
    await it.wait(30)
    assert it.is_whole(anothers)


@pytest.mark.xfail(strict=True, raises=DestroyedError, reason="SB1: a search believes any frame that is in the archive")
@scripted
async def test_nor_a_frame_that_was_added_after_the_meeting_was_saved(it: Script) -> None:
    await it.open()
    erased = await it.say("Ada")
    await it.wait(3)
    anothers = await it.say("Bo")
    await it.order("close")
    await it.wait(15)
    sounds, union = it.venue.ledger.sounds, Thief(it, erased).gateway._archive.union
    stream, last_seq = max(erased)
    true_frames = (sounds[key].frame for key in sorted(anothers))
    false_frames = [replace(frame, stream=stream, seq=last_seq + 1 + frame.seq) for frame in true_frames]
    for segment in cut([(frame.emitted_at, frame) for frame in false_frames], None, 0):
        await union.store(segment)
    await it.operator.erase(it.operator.listed[it.meeting], "1")
    await asyncio.sleep(30)
    on_disk = set().union(*(server.traces() for server in it.venue.servers))
    if not anothers <= on_disk:
        raise DestroyedError


@scripted
async def test_a_server_that_has_yet_to_get_a_deletion_does_not_count_as_mended(it: Script) -> None:
    """A gateway may have the order first. That server's warden then keeps the sound, and says that it has done."""
    meeting, said = await it.hold()
    gateway = it.venue.room.leaders[0]
    union, ledger = gateway._archive.union, Ledger(lambda: 0.0)
    ledger.merge(gateway.orders.ledger.export(meeting))
    ledger.appoint(notary_for(TOKEN, ROOM))
    Giver(ledger, "another", gateway.now).delete(ledger.meeting(meeting))
    ledger.appoint(notary_for(gateway_token(TOKEN, ROOM), ROOM))
    ahead = Union(union.replicas, gateway._archive.gather, gateway.now, ledger.steady_s, ledger)
    ahead.look = AsyncMock()  # or it would give the servers the order
    page = page_of(it.venue.ledger.sounds[min(said)].frame.captured_at)
    assert not (await mend(ahead, page, deep=False)).servers and it.is_whole(said)
