"""The promises about captions and transcripts, and about what an erasure or an upgrade leaves of a meeting."""

from collections.abc import Iterator
from itertools import combinations, groupby
from typing import NamedTuple

from audit.record import Breach, Json
from audit.venue.evidence import Evidence, Span, overlap_s
from audit.venue.frames import digests, span_of
from audit.venue.recogniser import length_s

_SPEECH_S = 2  # of a talker's unbroken turn must have a line
_DOUBLED_S = 1
_EDGE_S = 0.1


class Line(NamedTuple):
    stream: str
    start: float
    end: float
    text: str  # as it was heard, before any correction


def stored(stock: Json) -> list[Line]:
    details = stock["transcript"].get("details", ())
    return [Line(it["stream"], it["start"], it["end"], it.get("heard") or it["text"]) for it in details]


def screens(messages: list[Json]) -> Iterator[list[Line]]:
    """What a screen shows after each message of the open meeting. A corrected line's length is not known."""
    shown: list[list[object]] = []
    for message in messages:
        if "meeting" in message and (message["meeting"] or {"state": "closed"})["state"] == "closed":
            continue
        shown = [*([] if message.get("reset") else shown), *message.get("lines", ())]
        for old, new in message.get("revised", ()):
            shown = [new if it == old else it for it in shown]
        if message.keys() & {"reset", "lines", "revised"}:
            yield [_shown(*it[:3]) for it in shown if it[2]]  # type: ignore[arg-type]


def _shown(stream: str, start: float, text: str) -> Line:
    return Line(stream, start, start + length_s(text), text)


def turns(frames: list[Json]) -> list[Span]:
    """Where the archive's own labels say that somebody speaks."""
    ordered = sorted(frames, key=lambda it: (it["stream"], it["seq"]))
    runs = groupby(enumerate(ordered), lambda it: (it[1]["stream"], it[1]["seq"] - it[0], it[1]["active"] > 0.9))
    spoken = ([frame for _, frame in run] for (*_, is_active), run in runs if is_active)
    spans = ((span_of(it[0])[0], span_of(it[-1])[1]) for it in spoken)
    return [(start, end) for start, end in spans if end - start >= _SPEECH_S]


def _unread(speech: list[Span], lines: list[Line]) -> Iterator[str]:
    for start, end in speech:
        at = start
        for first, stop in [*sorted((it.start, it.end) for it in lines), (end, end)]:
            if min(first, end) - at >= _SPEECH_S:
                yield f"{min(first, end) - at:.1f} s of speech from {at:.1f}"
            at = max(at, stop)


def _doubled(lines: list[Line]) -> Iterator[str]:
    for one, other in combinations(lines, 2):
        is_one_talker = one.stream.partition("-")[0] == other.stream.partition("-")[0]
        if one == other or (is_one_talker and overlap_s(one.start, one.end, [(other.start, other.end)]) > _DOUBLED_S):
            yield f"{one} and {other}"


def check_lines(evidence: Evidence) -> Iterator[Breach]:
    stocks = evidence.of("staff", "stock", when="closed")
    lines, closed_at = stored(stocks[0]), evidence.mutes(surely=False)[-1][0]
    spans, details = [(it.start, it.end) for it in lines], stocks[0]["transcript"].get("details", ())
    corrected = {it["text"]: line for it, line in zip(details, lines, strict=True) if it["text"] != line.text}
    for name in ("screen-0", "screen-1"):
        states = [[], *screens(evidence.of(name, "captions"))]
        for line in sorted({it for state in states for it in state}):
            if overlap_s(line.start, max(line.end, line.start + 1), spans) <= 0:  # a screen has whole seconds
                yield Breach("line_lost", f"the transcript has nothing for {line}")
        last = [corrected.get(it.text, it) for it in states[-1]]
        oldest = min(it.start for it in last) if len(last) >= 150 else 0  # a reset brings only 200, with empty ones
        speech = [it for it in turns(stocks[0]["frames"]) if oldest < it[0] and it[1] < closed_at - 12]
        yield from (Breach("caption_missed", f"{name}: {it}") for it in _unread(speech, last))
        yield from (Breach("caption_doubled", it) for state in states for it in _doubled(state))
        for text in sorted(corrected.keys() - {it.text for it in states[-1]}):
            if corrected[text].start > oldest:
                yield Breach("correction_unseen", f"{name} lacks {text}")
    for stock in evidence.of("staff", "stock"):
        if stock["when"] != "old":
            yield from _whole(stock, evidence.mutes(surely=True))
    for stock in evidence.of("staff", "stock", proxy=1):
        (other,) = evidence.of("staff", "stock", proxy=0, when=stock["when"])
        if stock["transcript"] != other["transcript"] or digests(stock["frames"]) != digests(other["frames"]):
            yield Breach("proxies_differ", f"when {stock['when']}")


def _whole(stock: Json, mutes: list[Span]) -> Iterator[Breach]:
    when, lines = stock["when"], stored(stock)
    if stock["missing"] or not stock["transcript"].get("whole"):
        yield Breach("not_whole", f"{when}: {stock['missing'] or str(stock['transcript'])[:200]}")
    yield from (Breach("speech_unread", f"{when}: {it}") for it in _unread(turns(stock["frames"]), lines))
    yield from (Breach("line_doubled", f"{when}: {it}") for it in _doubled(lines))
    gone = mutes + [(start, end) for start, end in stock["meeting"]["erased"]]
    yield from (Breach("line_of_no_sound", str(it)) for it in lines if overlap_s(it.start, it.end, gone) > _EDGE_S)
    words = {it["text"].split()[-1] for it in stock["transcript"].get("details", ()) if it["text"]}
    for word, found in stock["found"].items() if when != "upgraded" else ():
        if found != (word in words):
            yield Breach("search_wrong", f"{when}: proxy {stock['proxy']} says {found} of {word}")
        if (word in stock["text"]) != (word in words):
            yield Breach("export_words_wrong", f"{when}: {word}")


def check_erasure(evidence: Evidence) -> Iterator[Breach]:
    before, (order,) = evidence.of("staff", "stock", when="closed")[0], evidence.of("staff", "erase")
    own = [it for it in before["frames"] if it["stream"] in order["streams"]]
    perhaps = [span_of(it) for it in own if it["active"] > 0.1]
    for after in evidence.of("staff", "stock", when="erased"):
        kept, listed = digests(after["frames"]), [(start, end) for start, end in after["meeting"]["erased"]]
        gone = listed + turns(own)
        for frame in before["frames"]:
            name, is_own = (frame["stream"], frame["seq"]), frame["stream"] in order["streams"]
            if name in kept and (is_own or overlap_s(*span_of(frame), gone) > 0.06):
                yield Breach("erased_but_kept", str(name))
            is_far = overlap_s(*span_of(frame), listed) < -_EDGE_S or overlap_s(*span_of(frame), perhaps) < -1
            if is_far and not is_own and kept.get(name) != frame["digest"]:
                yield Breach("erased_too_much", str(name))
        for line in before["transcript"].get("details", ()):
            is_spared = line["stream"] not in order["streams"] and overlap_s(line["start"], line["end"], gone) < -1
            if is_spared and line["text"] not in [it["text"] for it in after["transcript"].get("details", ())]:
                yield Breach("line_erased_too", str(line))


def check_upgrade(evidence: Evidence) -> Iterator[Breach]:
    def essence(stock: Json) -> Json:
        talkers = {number: (it.get("name"), it["streams"]) for number, it in stock["meeting"]["talkers"].items()}
        settings = {it: stock["meeting"][it] for it in ("id", "title", "state", "retention_days")}
        return settings | {"talkers": talkers, "frames": digests(stock["frames"])}

    for old in map(essence, evidence.of("staff", "stock", when="old")):
        for new in map(essence, evidence.of("staff", "stock", when="upgraded")):
            yield from (Breach("upgrade_changed", it) for it in old if old[it] != new[it])
