"""A room's only captioner gets it back while a new recogniser can still reach the phrase that was cut."""

import asyncio

from micmesh.client import phrasing
from micmesh.client.lines import Vocabulary
from micmesh.proxy.captions import jobs, supervised
from micmesh.proxy.captions.captioners import Captioner, Captioners, Ended, Load


def test_after_its_recogniser_has_hung() -> None:
    async def story() -> None:
        captioners, only = Captioners(), Captioner("oak", None, Load(1, 0))
        captioners._connected.append(only)
        run = asyncio.create_task(only.recognise(jobs.Job("aspen", "", Vocabulary(), {}), lambda _: None))
        await asyncio.sleep(0)
        only.receive(Ended(0, "exit status -9"))
        await run
        only.shunned_until_s -= supervised.BACK_S - jobs._STUCK_S - phrasing._LONGEST_PHRASE_S  # so much time passes
        assert captioners.best_for("aspen") is only

    asyncio.run(story())
