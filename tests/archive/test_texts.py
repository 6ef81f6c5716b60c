"""Text in a store: merged by union, sealed, and destroyed with the sound that it came from."""

import asyncio
from random import Random

import pytest

from micmesh.archive.tiers.room_store import RoomStore
from micmesh.archive.tiers.slots import Erasure, Erasures
from micmesh.archive.tiers.texts import Source, Text
from tests.archive.memory_store import KEYS, MemoryStore, at_hand, texts_in

DAY = 20_000
MIDNIGHT = DAY * 86_400.0


def said(words, at=MIDNIGHT + 100, stream="7-1-a", version=0):
    return Text(words.split()[0], version, words.encode(), (Source(stream, at, at + 5),))


def erasing(start, stop, only="", take="1-a"):
    return Erasures([Erasure(take, only, "deleted", ((start, stop),))])


def on_disk(store):
    return {it.body.decode() for it in texts_in(KEYS, store.objects)}


@pytest.mark.parametrize(
    ("erasures", "left"),
    [
        (erasing(MIDNIGHT + 104, MIDNIGHT + 104.1), {"later"}),
        (erasing(MIDNIGHT, MIDNIGHT + 999, "7-*"), {"other"}),
        (erasing(MIDNIGHT, MIDNIGHT + 999, take="1-b"), {"secret", "other", "later"}),
    ],
)
def test_a_text_goes_with_any_of_its_frames_and_neither_a_late_write_nor_a_backup_brings_it_back(erasures, left):
    texts = [said("secret"), said("other", stream="8-1-a"), said("later", MIDNIGHT + 106)]
    room = RoomStore(store := MemoryStore(), "fir", KEYS, at_hand)

    async def story():
        await room.texts.add(DAY * 24, texts)
        backup = dict(store.objects)
        assert not any(b"secret" in it for it in backup.values())
        await room.sweep(DAY, erasures)
        assert on_disk(store) == left
        await room.texts.add(DAY * 24, texts)
        assert on_disk(store) == left
        store.objects |= backup
        assert {it.body.decode() for it in await room.texts.read(DAY * 24)} == left
        await room.sweep(DAY, Erasures())
        assert on_disk(store) == left

    asyncio.run(story())


def test_an_erasure_after_midnight_reaches_a_line_that_began_before_it():
    room = RoomStore(store := MemoryStore(), "fir", KEYS, at_hand)
    asyncio.run(room.texts.add(DAY * 24 - 1, [said("across", MIDNIGHT - 2), said("before", MIDNIGHT - 20)]))
    asyncio.run(room.sweep(DAY, erasing(MIDNIGHT + 1, MIDNIGHT + 2)))
    assert on_disk(store) == {"before"}


@pytest.mark.parametrize("seed", range(20))
def test_movers_that_share_a_store_lose_no_text_and_keep_none_that_is_erased(seed):
    random, store = Random(seed), MemoryStore()

    class Slow:
        def __getattr__(self, name):
            async def call(*what, **how):
                for _ in range(random.randrange(4)):
                    await asyncio.sleep(0)
                return await getattr(store, name)(*what, **how)

            return call

    async def move(mover):
        room = RoomStore(Slow(), "fir", KEYS, at_hand)
        for step in range(3):
            texts = said(f"{mover}/{step}"), said(f"line {mover}", version=mover), said("secret", MIDNIGHT + 500)
            await room.texts.add(DAY * 24, texts)
            if step == mover == 1:
                await room.sweep(DAY, erasing(MIDNIGHT + 500, MIDNIGHT + 501))

    async def story():
        await asyncio.gather(*map(move, range(3)))
        return await RoomStore(store, "fir", KEYS, at_hand).texts.read(DAY * 24)

    wanted = {"line 2", *(f"{mover}/{step}" for mover in range(3) for step in range(3))}
    assert {it.body.decode() for it in asyncio.run(story())} == wanted and "secret" not in on_disk(store)
