"""While the archive's token is being changed, a proxy gives orders that no server has."""

import pytest

from tests.stored.test_format_4 import GATEWAY, unpacked
from tests.stored.venue import ASPEN, MEETINGS, SERVERS, until


@pytest.mark.slow
@pytest.mark.whole_room
def test_a_meeting_that_was_held_while_the_servers_were_off_expires_under_the_new_token(tmp_path):
    with unpacked(tmp_path) as venue:
        venue.start_the_archive()
        venue.start_a_gateway(ASPEN, GATEWAY)
        venue.start_the_nodes(ASPEN)
        venue.start_the_proxy()
        until("the nodes", venue.living_nodes)
        venue.kill(*SERVERS)
        wish = {"title": "Meanwhile", "retention_days": 10 / 86_400}
        path = f"{MEETINGS}/{until('a meeting', lambda: venue.ask('POST', MEETINGS, wish))['id']}"
        venue.call("POST", f"{path}/close")
        venue.kill(*venue.processes)

        for name in SERVERS:
            (venue.folder / name / "server.conf").unlink()
        venue.change_secrets(MICMESH_ARCHIVE_TOKEN="only-for-tests-a-new-token-8Kq2")
        venue.start_the_archive()
        venue.start_a_gateway(ASPEN, GATEWAY)
        venue.start_the_proxy()
        until("the expiry", lambda: venue.call("GET", path)[0] == 404, 30)
