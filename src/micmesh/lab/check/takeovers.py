"""The third promise across gateways: a takeover needs a fault, and the streams that it joins fit end to end."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import combinations

import numpy as np

from micmesh.common import RATE_HZ, Floats
from micmesh.lab.check.archived import Archived
from micmesh.lab.check.chains import TELLING_S
from micmesh.lab.check.damage import Damage
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.history import History, Takeover, joined
from micmesh.lab.check.run import Fault
from micmesh.lab.check.signals import Mask
from micmesh.lab.check.sound import Sound

_LEAST_GAP_S = 0.032  # half a frame; anything less is a difference of clocks
_LONGEST_REPEAT_S = 1.0
_NOTICED_S = 5.0  # a gateway that still publishes this long after its fault has got over it


def check_takeovers(history: History, sounds: Mapping[str, Sound], faults: list[Fault], findings: Findings) -> None:
    spent = defaultdict[str, list[Fault]](list)  # by stream: the faults that it, or a takeover of it, came of
    for takeover in history.takeovers:
        earlier, later, used = sounds.get(takeover.earlier), sounds.get(takeover.stream), spent[takeover.earlier]
        causes = [fault for fault in faults if fault not in used and _explains(fault, takeover, earlier)]
        used += causes[:1]
        spent[takeover.stream] += used
        wrongs = [] if causes else ["no fault of the gateway is left to explain it"]
        for why in wrongs + (list(_misfits(takeover, history, earlier, later)) if earlier else []):
            findings.add("order_takeover", stream=takeover.stream, earlier=takeover.earlier, why=why)
        if earlier and later and later.stream.frames["epoch"].min() < earlier.stream.frames["epoch"].max():
            findings.add("labels_epoch_down", stream=takeover.stream, earlier=takeover.earlier)


def check_joins(
    history: History, sounds: Mapping[str, Sound], archived: Archived, damage: Damage, findings: Findings
) -> None:
    """By promise 2, any linked stream may fill a hole in the archive, and one that no living node could is excused."""
    links = [(takeover.stream, takeover.earlier) for takeover in history.takeovers]
    for chain in set(joined(links).values()):
        live = {name: sounds[name].spans_s for name in sorted(chain) if name in sounds}
        _flag_seams(live, _holes_s(live), "live", findings)
    for chain in set(joined(links + archived.takeovers).values()) if damage.can_archive else ():
        kept = {name: archived.spans_s(name, sounds.get(name)) for name in sorted(chain) if name in archived.streams}
        holes_s = _holes_s(kept)
        holes_s = holes_s[~is_made_good(holes_s, min(chain), history, sounds, archived)]
        _flag_seams(kept, holes_s[damage.recorded(holes_s, np.inf)], "archive", findings)


def is_made_good(
    spans_s: Floats, stream: str, history: History, sounds: Mapping[str, Sound], archived: Archived
) -> Mask:
    """The spans whose sound the archive has, in a stream or in any that is linked to it."""
    linked = joined(history.links + archived.links).get(stream, ())
    kept_s = [archived.spans_s(name, sounds.get(name))[~archived.frames(name)["lost"]] for name in linked]
    covered_s = _covered_s(spans_s, np.concatenate([np.empty((0, 2)), *kept_s]))
    return np.asarray(covered_s >= np.diff(spans_s)[:, 0] - _LEAST_GAP_S)


def _covered_s(spans_s: Floats, by_s: Floats) -> Floats:
    """How much of each span lies within any of some others."""
    if not len(by_s):
        return np.zeros(len(spans_s))
    by_s = by_s[np.argsort(by_s[:, 0])]
    stops_s = np.maximum.accumulate(by_s[:, 1])
    starts_s = np.maximum(by_s[:, 0], np.append(-np.inf, stops_s[:-1]))
    totals_s = np.cumsum(stops_s - starts_s)
    edges_s, sums_s = np.stack([starts_s, stops_s], 1), np.stack([totals_s - (stops_s - starts_s), totals_s], 1)
    return np.asarray(np.diff(np.interp(spans_s, edges_s.ravel(), sums_s.ravel()))[:, 0])


def _explains(fault: Fault, takeover: Takeover, earlier: Sound | None) -> bool:
    last_s = earlier.stream.frames["emitted_s"].max() if earlier else -np.inf
    return bool(fault.hits_gateway and fault.at_s <= takeover.received_s and last_s < fault.until_s + _NOTICED_S)


def _misfits(takeover: Takeover, history: History, earlier: Sound, later: Sound | None) -> Iterator[str]:
    if earlier.stream.frames["emitted_s"].max() > takeover.received_s:
        yield "the earlier stream went on"
    if (ending := history.endings.get(takeover.earlier)) and ending.received_s > takeover.received_s:
        yield "the earlier stream got an end"
    if later and earlier.talker != later.talker and _tells_its_talker(earlier) and _tells_its_talker(later):
        yield "it carries another talker"


def _tells_its_talker(sound: Sound) -> bool:
    return bool(sound.stream.frames["samples"][sound.checked & ~sound.silent].sum() >= TELLING_S * RATE_HZ)


def _holes_s(streams: Mapping[str, Floats]) -> Floats:
    spans_s = np.concatenate([np.empty((0, 2)), *streams.values()])
    spans_s = spans_s[np.argsort(spans_s[:, 0])]
    between_s = np.stack([np.maximum.accumulate(spans_s[:-1, 1]), spans_s[1:, 0]], axis=1)
    return np.asarray(between_s[between_s[:, 1] - between_s[:, 0] > _LEAST_GAP_S])


def _flag_seams(streams: Mapping[str, Floats], holes_s: Floats, where: str, findings: Findings) -> None:
    for start_s, stop_s in holes_s.round(3).tolist():
        findings.add("order_gap", streams=list(streams), where=where, at_s=start_s, until_s=stop_s)
    for one, other in combinations(streams, 2):
        if (repeated_s := _covered_s(streams[one], streams[other]).sum()) > _LONGEST_REPEAT_S:
            findings.add("order_repeat", streams=[one, other], where=where, repeated_s=round(float(repeated_s), 3))
