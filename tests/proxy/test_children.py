"""The proxy's children give way to the live room. All other tests leave their priority alone."""

import asyncio
import os
import posix
import sys

import pytest

from micmesh.proxy.programs import child


def test_a_child_runs_at_the_priority_that_it_is_given(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "setpriority", posix.setpriority)

    async def story() -> None:
        async with child([sys.executable, "-c", "import time; time.sleep(60)"], {}, 19) as process:
            assert os.getpriority(os.PRIO_PROCESS, process.pid) == 19

    asyncio.run(story())
