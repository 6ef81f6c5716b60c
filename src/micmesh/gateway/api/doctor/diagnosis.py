"""Says in plain words what to change, from a check-up's figures. journal/doctor.md has the reasons for the limits.

A cause hides its symptoms: an access point that holds multicast back is not also blamed for delay.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from statistics import median

from msgspec import Struct

from micmesh.gateway.api.doctor.measurements import FASTEST_MBPS, Figures, NodeFigures
from micmesh.protocol.messages.checkup import LEAST_LEVEL_DB

_LEAST_MULTICAST_MBPS, _LEAST_LINK_MBPS = 15, 10  # between the standard's steps, for the error of measurement
_MOST_LOST_UP, _MOST_LOST_DOWN, _MOST_LOST_TO_HEADS = 0.04, 0.15, 0.06  # the last if signals must come down too
_MOST_DELAY_UP_MS, _MOST_DELAY_DOWN_MS, _MOST_DRIVER_MS = 35, 60, 8
_MOST_WANDER_US = 35
_MOST_DRIFT_PPM, _MOST_CARD_DELAY_MS, _MOST_GAPS, _LEAST_RECORDED_PERCENT = 500, 40, 1, 90
_NOISY_DB, _SPEECH_RANGE_DB, _DEAF_RANGE_DB, _CLIPPED_CREST_DB, _FAINT_DB = 12, 10, 3, 9, -70
_GROUPS_LAST_S = 270
_HEADS, _HEAVY_ROLES = 2, 3
_MOST_NAMED = 8
_QUERIER = "Turn on an IGMP querier on the access point or its switch, or turn IGMP snooping off."


class Finding(Struct):
    kind: str
    found: str
    remedy: str
    nodes: list[int] = []
    is_fault: bool = True  # or else it is only advice


def diagnose(figures: Figures) -> list[Finding]:
    if figures.forgets_groups:
        found = "The network forgets multicast groups: the nodes were heard only once the gateway had joined again."
        return [Finding("querier", found, _QUERIER)]
    findings = list(_attendance(figures.nodes))
    if nodes := [it for it in figures.nodes if it.answers]:
        network = list(_access_point(figures)) or list(_links(nodes))
        findings += [*(network or _clocks(nodes)), *_processors(nodes), *_cards(nodes), *_microphones(figures, nodes)]
        if figures.multicast_mbps is None and any(it.on_wifi for it in nodes):
            found = "Datagrams came too unevenly to show the multicast rate."
            findings.append(Finding("multicast_rate", found, "See that it is set to 24 Mbps.", is_fault=False))
        if figures.joined_for_s < _GROUPS_LAST_S:
            found = "The gateway started too lately to show whether the network forgets multicast groups."
            findings.append(Finding("querier", found, "Check again five minutes after its start.", is_fault=False))
    return sorted(findings, key=lambda it: not it.is_fault)


def _about(kind: str, nodes: Sequence[NodeFigures], found: str, remedy: str, is_fault: bool = True) -> list[Finding]:
    """One finding, if there are any such nodes. Their names take the place of {} in `found`."""
    names = ", ".join(it.name for it in nodes[:_MOST_NAMED])
    if len(nodes) > _MOST_NAMED:
        names += f" and {len(nodes) - _MOST_NAMED} more"
    return [Finding(kind, found.format(names), remedy, [it.node for it in nodes], is_fault)] if nodes else []


def _over(
    nodes: Sequence[NodeFigures], figure: Callable[[NodeFigures], float | None], limit: float
) -> tuple[list[NodeFigures], float]:
    """Those over the limit, and their median. One of many passes it by chance, so a minority must be twice over."""
    known = [(it, value) for it in nodes if (value := figure(it)) is not None]
    if 2 * sum(value > limit for _, value in known) <= len(known):
        limit *= 2
    over = [(it, value) for it, value in known if value > limit]
    return [it for it, _ in over], median([value for _, value in over] or [limit])


def _attendance(nodes: Sequence[NodeFigures]) -> Iterator[Finding]:
    remedy = "Check their power and their network, and that the access point allows traffic between clients."
    yield from _about("silent", [it for it in nodes if not it.is_heard], "Nothing was heard from {}.", remedy)
    deaf = [it for it in nodes if it.is_heard and not it.answers]
    remedy = f"Multicast does not seem to reach them. {_QUERIER} Set the access point's DTIM period to 1."
    yield from _about("deaf", deaf, "The gateway heard {}, but got no answer.", remedy)
    away = [it for it in nodes if it.was_away]
    yield from _about(
        "away", away, "{} restarted or fell silent during the check.", "Check their power and their logs."
    )


def _access_point(figures: Figures) -> Iterator[Finding]:
    if figures.hold_ms:
        yield Finding(
            "power_saving",
            f"A Wi-Fi client saves power, so the access point holds multicast back for {figures.hold_ms} ms.",
            "Take phones and laptops off this Wi-Fi. On each node that logs 'Wi-Fi power saving may be on', "
            "run `sudo iw dev wlan0 set power_save off`.",
        )
    if figures.multicast_mbps == FASTEST_MBPS:
        found = "Multicast arrives in bundles, as when the access point sends each client its own copy."
        yield Finding("multicast_to_unicast", found, "Turn its multicast-to-unicast conversion, or 'enhancement', off.")
    elif figures.multicast_mbps and figures.multicast_mbps < _LEAST_MULTICAST_MBPS:
        found = f"The access point sends multicast at about {figures.multicast_mbps:.0f} Mbps."
        yield Finding("multicast_rate", found, "Set its multicast rate to 24 Mbps, and turn its 802.11b rates off.")


def _links(nodes: Sequence[NodeFigures]) -> Iterator[Finding]:
    wireless = [it for it in nodes if it.on_wifi]
    weak, us_a_bit = _over(wireless, lambda it: it.link_mbps and 1 / it.link_mbps, 1 / _LEAST_LINK_MBPS)
    found = f"The Wi-Fi link of {{}} runs at about {1 / us_a_bit:.0f} Mbps, where 13 is needed."
    yield from _about("link_rate", weak, found, "Put the access point in the room, high up and in sight of the nodes.")
    held, ms = _over(wireless, lambda it: it.driver_p99_ms, _MOST_DRIVER_MS)
    found = f"The Wi-Fi driver of {{}} holds what it receives for up to {ms:.0f} ms."
    yield from _about("driver", held, found, "Turn off their Bluetooth and background scans, or use another adapter.")

    remedy = "Look for a bad cable or a busy switch."
    if wireless:
        remedy = "Move the access point to a channel that other networks leave free, or nearer to these nodes."
        remedy += " Put three fast nodes on cables." * (len(nodes) - len(wireless) < _HEAVY_ROLES)
    has_wired_heads = wireless and sum(bool(it.can_filter) and not it.on_wifi for it in nodes) >= _HEADS
    for way, counts, limit in (
        ("from {} to the gateway", lambda it: (it.lost_up, it.sent_up), _MOST_LOST_UP),
        ("to {}", lambda it: (it.lost_down, it.sent_down), _MOST_LOST_DOWN if has_wired_heads else _MOST_LOST_TO_HEADS),
    ):
        lossy, share = _lossy(nodes, counts, limit)
        yield from _about("loss", lossy, f"{share:.0%} of datagrams {way} are lost; {limit:.0%} is the limit.", remedy)
    for way, figure, limit in (
        ("from {} to the gateway", lambda it: it.delay_up_p99_ms, _MOST_DELAY_UP_MS),
        ("to {}", lambda it: it.delay_down_p99_ms, _MOST_DELAY_DOWN_MS),
    ):
        late, ms = _over(nodes, figure, limit)
        found = f"One datagram in 100 {way} takes {ms:.0f} ms or more; {limit} ms is the limit."
        yield from _about("delay", [it for it in late if it not in weak + held], found, remedy)


def _lossy(
    nodes: Sequence[NodeFigures], counts: Callable[[NodeFigures], tuple[int, int]], limit: float
) -> tuple[list[NodeFigures], float]:
    """Those that lose more than chance explains, and the share that they lose."""

    def sure_share(node: NodeFigures) -> float:
        lost, sent = counts(node)
        return (lost - math.sqrt(lost) - 1) / max(sent, 1)

    lossy, _ = _over(nodes, sure_share, limit)
    return lossy, sum(counts(it)[0] for it in lossy) / max(sum(counts(it)[1] for it in lossy), 1)


def _clocks(nodes: Sequence[NodeFigures]) -> Iterator[Finding]:
    wandering, us = _over(nodes, lambda it: it.wander_us, _MOST_WANDER_US)
    if 3 * sum(it.quick_wander_us or 0 for it in wandering) > sum(it.wander_us or 0 for it in wandering):
        found = (
            f"The delay in the network driver of {{}} wanders by {us:.0f} µs, so their clocks cannot be kept in step."
        )
        yield from _about("driver_wander", wandering, found, "Fix their processors' frequency, or use another adapter.")
    else:
        found = f"The clock of {{}} wanders by {us:.0f} µs from a steady rate."
        remedy = "Let them warm up, keep them out of sun and draughts, or use other sound cards."
        yield from _about("clock_wander", wandering, found, remedy)
    off, ppm = _over(nodes, lambda it: abs(it.drift_ppm or 0), _MOST_DRIFT_PPM / 2)
    found = f"The sound card of {{}} runs about {ppm:.0f} ppm off its rate; a node stops at 1,000."
    yield from _about("card_rate", off, found, "Use other sound cards.")


def _processors(nodes: Sequence[NodeFigures]) -> Iterator[Finding]:
    fast = [it for it in nodes if it.can_filter]
    remedy = "Add computers as fast as a Raspberry Pi 5, on cables and mains, until there are three."
    if len(fast) < min(_HEAVY_ROLES, len(nodes)):
        outcome = ("nothing will be filtered", "no other can take over from it", "none is to spare")[len(fast)]
        found = f"Nodes that are fast enough to filter: {len(fast)} of {len(nodes)}. So {outcome}."
        yield Finding("fast_nodes", found, remedy, is_fault=len(fast) < _HEADS)
    elif (wired := sum(not it.on_wifi for it in fast)) < min(_HEAVY_ROLES, len(nodes)):
        found = f"Fast nodes that have a cable: {wired}. With under three, a busy neighbour can cost about 4 dB."
        yield Finding("wired_nodes", found, remedy, is_fault=False)


def _cards(nodes: Sequence[NodeFigures]) -> Iterator[Finding]:
    metered = [(it, it.recorded_percent) for it in nodes if it.recorded_percent is not None and not it.was_away]
    slipping = [it for it, percent in metered if percent < _LEAST_RECORDED_PERCENT or (it.gaps or 0) > _MOST_GAPS]
    remedy = "Record from the card directly, with no pipe or USB hub between, and stop other programs."
    yield from _about("card_slips", slipping, "The sound card of {} drops samples.", remedy)
    unmetered = [it for it in nodes if it.is_bridged and it.recorded_percent is None and not it.was_away]
    found = "Phones send sound only while the room listens, so that of {} was not checked."
    yield from _about("phones", unmetered, found, "Check again during a meeting.", is_fault=False)
    least_ms = min((it.card_delay_ms or 0 for it in nodes if it.answers), default=0)
    late = [it for it in nodes if (it.card_delay_ms or 0) > least_ms + _MOST_CARD_DELAY_MS]
    found = f"The sound card of {{}} is over {_MOST_CARD_DELAY_MS} ms later than the others."
    yield from _about("card_delay", late, found, "Turn off their noise suppression, or use the same cards everywhere.")


def _microphones(figures: Figures, nodes: Sequence[NodeFigures]) -> Iterator[Finding]:
    levels = [(it, it.quiet_db, it.loud_db or 0, it.peak_db or 0) for it in nodes if it.quiet_db is not None]
    if figures.was_muted:
        found = "The room was muted, so no levels were measured."
        yield Finding("muted", found, "Check again once the meeting is closed or unmuted.", is_fault=False)
    if not levels:
        return
    floor_db = median(quiet for _, quiet, _, _ in levels)
    has_speech = median(loud - quiet for _, quiet, loud, _ in levels) >= _SPEECH_RANGE_DB
    dead, noisy, clipping, faint = (list[NodeFigures]() for _ in range(4))
    for it, quiet_db, loud_db, peak_db in levels:
        if quiet_db > floor_db + _NOISY_DB > LEAST_LEVEL_DB + _NOISY_DB and loud_db - quiet_db < _SPEECH_RANGE_DB:
            noisy.append(it)
        elif peak_db == LEAST_LEVEL_DB or (has_speech and loud_db - quiet_db < _DEAF_RANGE_DB):
            dead.append(it)
        elif has_speech and peak_db - loud_db < _CLIPPED_CREST_DB:
            clipping.append(it)
        elif has_speech and loud_db < _FAINT_DB:
            faint.append(it)
    yield from _about("dead", dead, "The microphone of {} hears nothing.", "Plug it in, and unmute it in the mixer.")
    remedy = "Move it away from fans and mains leads, or try another power supply."
    yield from _about("noisy", noisy, "The microphone of {} hums or hisses.", remedy)
    yield from _about("clipping", clipping, "The microphone of {} clips.", "Lower its gain.")
    yield from _about("faint", faint, "Speech is very faint at {}.", "Raise its gain.")
    if not has_speech:
        found = "Little or no speech was heard, so a deaf or clipping microphone may have passed."
        yield Finding("no_speech", found, "Check again while somebody walks round and talks.", is_fault=False)
