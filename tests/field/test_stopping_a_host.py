"""Staff close the day's last meeting, and stop `micmesh host` at once (NS5). Or they stop it in a meeting (ND4)."""

import io
import json
import signal
import time
import zipfile
from datetime import datetime
from urllib.request import Request

import numpy as np
import pytest
import soundfile

from tests.field.cards import needs_cards
from tests.field.powered_host import MEETINGS, URL
from tests.field.test_power_and_full_disks import hear_until_saved, host  # noqa: F401
from tests.patience import fetch
from tests.stored.venue import until

pytestmark = [pytest.mark.slow, pytest.mark.whole_room, needs_cards]
# A gateway that is told a little late has published frames that reach past the close. See docs/internals/orders.md.
AT_THE_CLOSE = {f"Silent in the export, as deleted: {count} frames" for count in (1, 2)}


def file_of_the_export(token, meeting, ending):
    url = f"{URL}/v1/{'/'.join(MEETINGS)}/{meeting}/export?files=streams&room_track=on"
    request = Request(url, headers={"Authorization": f"Bearer {token}"})
    packed = zipfile.ZipFile(io.BytesIO(fetch(request)))
    return packed.read(next(name for name in packed.namelist() if name.endswith(ending)))


def summary_of_the_export(token, meeting):
    return json.loads(file_of_the_export(token, meeting, "export.json"))


def hold_a_meeting_that_the_cards_record_whole(host):  # noqa: F811
    """Returns just after its close. A meeting in which a card has dropped sound has a true gap, so another is held."""
    while True:
        slips = host.count_slips()
        meeting = host.ask("POST", *MEETINGS, title="The last", retention_days=30)["id"]
        hear_until_saved(host)
        host.ask("POST", *MEETINGS, meeting, "close")
        if host.count_slips() == slips:
            return meeting


@pytest.mark.parametrize("by", [signal.SIGINT, signal.SIGTERM], ids=["Ctrl-C", "SIGTERM"])
def test_a_meeting_is_whole_though_its_host_was_stopped_just_after_the_close(host, by, tmp_path):  # noqa: F811
    meeting = hold_a_meeting_that_the_cards_record_whole(host)
    host.stop(by=by)
    print((tmp_path / "said").read_text()[-300:])  # whether it has waited, and whether it gave up

    host.start()
    host.await_the_room()
    until("the saving", lambda: not host.ask("GET", *MEETINGS, meeting, "transcript")["saving"])
    summary = summary_of_the_export(host.token, meeting)
    assert summary["whole"] and {*summary["missing"]} <= AT_THE_CLOSE


def test_the_room_track_reaches_up_to_the_closing_of_the_hosts_terminal(host):  # noqa: F811
    meeting = host.ask("POST", *MEETINGS, title="Cut short", retention_days=30)["id"]
    hear_until_saved(host)
    stopped_at = time.time()
    host.stop(by=signal.SIGHUP)

    host.start()
    host.await_the_room()
    host.ask("POST", *MEETINGS, meeting, "close")
    until("the saving", lambda: not host.ask("GET", *MEETINGS, meeting, "transcript")["saving"])
    track, rate_hz = soundfile.read(io.BytesIO(file_of_the_export(host.token, meeting, "room.flac")))
    started_at = datetime.fromisoformat(summary_of_the_export(host.token, meeting)["start"]).timestamp()
    stop = round((stopped_at - started_at) * rate_hz)
    assert np.any(track[stop - rate_hz * 6 // 10 : stop - rate_hz // 10])  # without the fix, 1 to 1.5 s are silent
