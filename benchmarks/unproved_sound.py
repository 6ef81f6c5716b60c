"""How often a bridge doubts phones that never leave the room, and how often their echoes fail to show that they stayed.

python -m benchmarks.unproved_sound --speech DIR 2 3 6 12
"""

import argparse
from itertools import groupby
from pathlib import Path

import numpy as np

from micmesh.bridge.analysis import Findings, clarities_of
from micmesh.bridge.whereabouts import Whereabouts, talking_parties
from micmesh.lab.emulation.phones import PhoneRoom
from micmesh.lab.rooms import render
from micmesh.lab.scenario import parse

_SECONDS, _ROOMS = 60, 4
_LEARNS_FOR = 20  # segments, after which the echoes are kept as they would be in an outage


def _echoes_match(before: Whereabouts, findings: Findings) -> bool | None:
    """Returns whether all phones but one have their echoes of before, or None if they have heard no common talk."""
    sounds = {number: heard.sound for number, heard in findings.heard.items() if not np.isnan(heard.sound).any()}
    sounds = dict(list(sounds.items())[1:])
    if len(sounds) < 2 or talking_parties(sounds, clarities_of(sounds)) != [set(sounds)]:
        return None
    return before.echo_as_before(sounds)


def measure(phones: PhoneRoom, count: int) -> str:
    bridge, learnt, matches, are_one = phones.bridge, list[Whereabouts](), list[bool](), list[bool]()
    while packet := phones.next:
        phones.deliver(packet, now_s := phones.clock.local_s(packet.arrives_s))
        if job := bridge.take_job(now_s):
            bridge.finish(findings := job(), now_s)
            sounds = {number: heard.sound for number, heard in findings.heard.items() if heard.is_used}
            if len(sounds) == count and (parties := talking_parties(sounds, clarities_of(sounds))):
                are_one.append(parties == [set(sounds)])
            if len(learnt) < _LEARNS_FOR:
                learnt += filter(None, [findings.whereabouts])
            elif (match := _echoes_match(learnt[-1], findings)) is not None:
                matches.append(match)
    doubted_s = sum(stop - start for node in range(count) for start, stop in bridge.unproved(str(node)))
    longest = max((len(list(run)) for match, run in groupby(matches) if not match), default=0)
    return (
        f"{doubted_s:.0f} s in doubt live; all were one party in {sum(are_one)} of {len(are_one)} segments with talk; "
        f"echoes matched in {sum(matches)} of {len(matches)}, and missed {longest} in a row"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--speech", type=Path)
    parser.add_argument("phones", type=int, nargs="+")
    arguments = parser.parse_args()
    for count in arguments.phones:
        keys = {"layout": "boardroom", "size_m": [8, 5, 3], "rt60_s": 0.45, "restless": 0.5, "devices": "phones"}
        table = keys | {"copies": _ROOMS, "nodes": count, "talkers": min(count, 5), "at_once": 1.0}
        scenario = parse({"seed": 6700 + count, "duration_s": _SECONDS, "room": [table]})
        scenes = render(scenario, arguments.speech)
        for room in scenario.rooms:
            print(f"{count} phones:", measure(PhoneRoom(scenario, room, scenes[room.name], lambda _: None), count))


if __name__ == "__main__":
    main()
