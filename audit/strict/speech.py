"""What was said is kept, under one talker and from a good microphone, unless it was muted or erased."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, product

import numpy as np

from audit.record import Breach, Json
from audit.strict.events import FRAME_S, SEAM_S, by_stream, ends_at, key, name, of, spells
from audit.strict.evidence import Evidence
from audit.strict.faults import BOOT_S
from audit.strict.voices import BLOCK, Voices
from audit.truth import RATE_HZ

_BLOCK_S = BLOCK / RATE_HZ
_FIRST_TURNS_S = 5  # in which a talker may not have been found
# The documents give no figure for these.
_MISSING_S = 2  # of one talker's speech in a row
_NEAR_BEST_DB = 6  # that a second of fallback may be below the best living microphone
_MIXED_S = 2  # of a second talker's filtered speech


def check_privacy(room: Evidence, voices: Voices) -> Iterator[Breach]:
    """From the answer to an order on, whatever that answer was."""
    for order, lifted_at, _ in room.minutes.mutes:
        for kind, frames in (("muted_heard", room.live), ("muted_kept", room.kept)):
            audible = (it for it in frames.values() if it["digest"] in voices.gains and ends_at(it) < lifted_at - 0.02)
            if inside := [it for it in audible if it["captured_at"] > order["received_at"] + 0.02]:
                after = f"{max(map(ends_at, inside)) - order['received_at']:.1f} s after the answer {order['status']}"
                yield Breach(kind, f"{len(inside)} frames, up to {after} to the mute of {room.when(order['sent_at'])}")
    for order in (it for it in room.minutes.erasures if it["status"] in (200, 202)):
        for reader, events in room.readings.items():
            theirs = (it for it in of(events, "frame") if it["stream"] in order["streams"])
            audible = (it for it in theirs if it["digest"] in voices.gains and ends_at(it) < order["sent_at"])
            if served := [it for it in audible if it.get("received_at", math.inf) > order["received_at"] + 0.5]:
                yield Breach("erased_served", f"{reader} got {len(served)} from {name(served[0])} after their erasure")


def check_doubts(room: Evidence) -> Iterator[Breach]:
    """No client gets a frame of a doubt that the meeting lists."""
    for doubt, (reader, events) in product(room.minutes.doubts, room.readers.items()):
        late = (frame for frame in of(events, "frame") if frame["received_at"] > doubt.listed_at + 0.5)
        if served := [frame for frame in late if doubt.withholds(frame["stream"], *_span_of(frame), SEAM_S)]:
            yield Breach("doubt_served", f"{reader} got {len(served)} from {name(served[0])}, which are in doubt")


def _span_of(frame: Json) -> tuple[float, float]:
    return frame["captured_at"], ends_at(frame)


def check_speech_is_kept(room: Evidence, voices: Voices) -> Iterator[Breach]:
    is_carried = np.zeros_like(voices.speaks)
    erased = (it for it in room.live.values() if key(it) not in room.kept and room.minutes.may_erase(it))
    for frame in (it for it in (*room.archive, *erased) if it["digest"] in voices.gains):
        is_carried[voices.gains[frame["digest"]] > 0.3, voices.blocks(frame)] = True
    for talker, speaks in enumerate(voices.speaks):
        is_owed = speaks & (np.cumsum(voices.turns[talker]) * _BLOCK_S > _FIRST_TURNS_S)
        blocks = np.flatnonzero(is_owed[: -round(1 / _BLOCK_S)])
        moments = ((room.started_at + block * _BLOCK_S, is_carried[talker, block]) for block in blocks)
        for spell in spells(
            (it for it in moments if not room.minutes.may_lack(it[0], it[0])), lambda a, b: a[1] == b[1]
        ):
            had = [at for at, is_kept in spell if not is_kept and room.faults.witnesses(at, room.was_live(at))]
            if len(had) * _BLOCK_S >= _MISSING_S:
                span = f"from {room.when(had[0])} to {room.when(had[-1])} ({room.faults.around(had[0], had[-1])})"
                yield Breach("speech_missing", f"no stream has {len(had) * _BLOCK_S:.1f} s of talker {talker}, {span}")


def check_fallbacks(room: Evidence, voices: Voices) -> Iterator[Breach]:
    for stream, frames in by_stream(room.live.values()).items():
        if (talker := voices.talker(stream)) is None:
            continue
        seconds = defaultdict(list)
        for frame in (it for it in frames if it["degraded"] and not it.get("lost") and voices.is_speaking(talker, it)):
            seconds[int(frame["captured_at"] - room.started_at)].append(frame)
        for second, some in seconds.items():
            start, stop = room.started_at + second, max(it["emitted_at"] for it in some)
            if len(some) < 8 or not (living := room.faults.spared(start - BOOT_S, stop, "kill", "pause", "partition")):
                continue
            blocks = [voices.blocks(frame) for frame in some]
            image, rest = (sum(it[talker][:, span].sum(1) for span in blocks) for it in (voices.image, voices.rest))
            snrs_db, used = 10 * np.log10(image / rest), [frame["reference"] for frame in some]
            if (loss_db := snrs_db[[*living]].max() - snrs_db[used].mean()) > _NEAR_BEST_DB:
                which = f"{stream} at {second} s used {sorted({*used})}, {loss_db:.1f} dB below the best"
                yield Breach("fallback_not_best", f"{which} ({room.faults.around(start, stop)})")


def check_links(room: Evidence, voices: Voices) -> Iterator[Breach]:
    parents = defaultdict(list)
    for later, earlier in room.links:
        parents[later].append(earlier)
    for later, earlier in room.links:
        path = [earlier]  # back past the streams that have too little filtered speech to tell
        while voices.talker(path[-1]) is None and len(parents[path[-1]]) == 1 and parents[path[-1]][0] not in path:
            path += parents[path[-1]]
        if len({voices.talker(later), voices.talker(path[-1])} - {None}) == 2:
            kind = "takeover" if all(it in room.takeovers for it in pairwise([later, *path])) else "plain link"
            yield Breach("link_two_people", f"a {kind} joins {later} to {path[-1]}, which is another talker's")


def check_streams(room: Evidence, voices: Voices) -> Iterator[Breach]:
    families_of = defaultdict(set)
    for stream, counts in voices.clear_frames.items():
        if len(heard := {talker: count for talker, count in counts.items() if count * FRAME_S > _MIXED_S}) > 1:
            yield Breach("stream_two_people", f"{stream} has filtered frames of talkers {heard}")
        families_of[voices.talker(stream)].add(min(room.family.get(stream, {stream})))
    for talker, found in families_of.items():
        if talker is not None and len(found) > 1:
            yield Breach("talker_unlinked", f"no link joins talker {talker}'s streams {sorted(found)}")
