"""A proxy asks no more of the archive than it must."""

import asyncio
from unittest.mock import patch

from micmesh import vital
from micmesh.archive.nats_replica import NatsReplica
from micmesh.archive.stores import Servers
from micmesh.common import InputError
from micmesh.proxy.pacing import Pacer
from tests.archive.servers import TOKEN
from tests.proxy.virtual_venue import VirtualVenue


def test_connections_are_kept_and_are_made_anew_when_the_servers_have_restarted(servers):
    async def story():
        async with (archive := Servers(servers.urls, TOKEN, patience_s=30)).staying_connected():
            while await archive.silent("aspen"):
                pass
            with patch.object(NatsReplica, "_connect") as connect:
                for _ in range(3):
                    await archive.share("aspen")
            assert not connect.called
            for index in range(3):
                servers.kill(index)
            await servers.restart(0, 1, 2)
            await archive.share("aspen")

    asyncio.run(story())


def test_routine_jobs_begin_one_to_a_round_of_the_loop_though_none_ends():
    async def job(pacer):
        await pacer.turn()
        begun.append(True)
        await asyncio.Future()

    async def story():
        async with vital.alongside(*map(job, [Pacer(0.0)] * 100)):
            while (before := len(begun)) < 100:
                await asyncio.sleep(0)
                assert len(begun) <= before + 1

    begun = []
    asyncio.run(story())


def test_a_sweep_that_full_servers_refuse_is_tried_less_and_less_often_until_it_works(tmp_path):
    async def story():
        await venue.start_the_proxy()
        meeting = await venue.open()
        await venue.switch("close")
        with patch.object(Servers, "sweep", side_effect=InputError("full")) as sweep:
            await venue.delete(meeting)
            await asyncio.sleep(120)
        assert 5 < sweep.call_count < 20
        await asyncio.sleep(15)
        assert not venue.custodian.is_erasing(venue.orders.view(meeting))

    (venue := VirtualVenue(tmp_path)).play(story)
