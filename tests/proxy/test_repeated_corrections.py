"""A correction that arrives twice, as when a proxy that had hung with it goes on."""

import asyncio

import aiohttp
import pytest

from micmesh.client import Client
from tests.proxy.talking_venue import SECRET, eventually, hall, servers

__all__ = ["hall", "servers"]


@pytest.mark.slow
def test_a_repeated_correction_does_not_replace_a_later_one(hall):
    async def story():
        async with hall.running(), hall.proxy() as url, aiohttp.ClientSession() as session:
            await hall.open(client := Client(url, SECRET))
            await hall.say("701")
            await hall.close(client)
            line = "/".join([url, "v1", *hall.meeting, "transcript", (await hall.transcript(client))[0]["id"]])

            async def correct(text):
                headers = {"Authorization": f"Bearer {SECRET}", "Idempotency-Key": f"the key of {text}"}
                async with session.patch(line, json={"text": text}, headers=headers) as answer:
                    return answer.ok and (await answer.json())["text"]

            answers = [await eventually(lambda it=it: correct(it)) for it in ("earlier", "later", "earlier")]
            return answers, (await hall.transcript(client))[0]["text"]

    assert asyncio.run(story()) == (["earlier", "later", "later"], "later")
