"""`talkers_listed` counts the chains of linked streams, whoever is in them."""

from pathlib import Path

import pytest

from tests.check.made_up import MadeUpRun
from tests.check.test_figures import cleaned, room


@pytest.mark.slow
@pytest.mark.parametrize(("linked", "listed"), [("", 3), ("5", 2), ("51", 1)])
def test_each_link_between_two_chains_lists_one_talker_fewer(tmp_path: Path, linked: str, listed: int) -> None:
    frames = cleaned(0, span=slice(150)) + cleaned(0, name="5", span=slice(150, 300)) + cleaned(1, span=slice(200))
    links = [{"type": "same_talker", "stream": stream, "as": "0"} for stream in linked]
    report = MadeUpRun(room(), frames, other_events=links).report(tmp_path)
    assert report["talkers_listed"] == listed
