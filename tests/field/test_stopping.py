"""What follows a site's story ends with it."""

from contextlib import asynccontextmanager
from unittest.mock import Mock

import pytest

from micmesh.client import Client
from tests.cancelling import lost_cancellations, stub_server
from tests.field.site import Site


@pytest.mark.parametrize("manner", ["serves", "freezes"])
def test_the_narrator_ends_at_whichever_step_it_is_cancelled(manner):
    @asynccontextmanager
    async def scene():
        async with stub_server(manner) as url:
            yield Site._narrate(Mock(gateways=[], owner=Client(url)))

    assert lost_cancellations(scene, first_s=1.5) == []
