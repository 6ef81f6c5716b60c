"""What a reader of live captions feels: how soon words are shown, how often they change, and what that costs.

    micmesh day --first-seed 1000 --rooms 5 --real --speech DIR --keep --out days/real
    python -m benchmarks.captions days/real/runs/*

A run's clear frames come when they were emitted, and each recognition takes the CPU time that it really took, on a core
of its own. Delays are of the words that end up right: those that Whisper also reads then in a dry voice. They run from
the word's end there until the captioner has it, or a later word, right. Prints a line of JSON for each room.
"""

import argparse
import heapq
import json
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from difflib import SequenceMatcher
from itertools import accumulate, count
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from threadpoolctl import threadpool_limits

from micmesh.client.asr import Passes, load_recogniser
from micmesh.client.asr.built_in import DRAFT_MODEL, load_whisper
from micmesh.client.asr.engine import Request, shared_start
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Caption, Word
from micmesh.client.phrasing import phrase_cutter
from micmesh.common import RATE_HZ, Samples
from micmesh.events import Event
from micmesh.lab.check.findings import Findings
from micmesh.lab.check.replay import replay
from micmesh.lab.check.room import gather
from micmesh.lab.check.run import Run
from micmesh.lab.check.words import plain


class Felt(NamedTuple):
    first_s: list[float]  # for each word that ends up right
    lasting_s: list[float]  # until it stays right
    changes: int  # shown words that were rewritten or taken away
    words: int


def true_words(voices: Iterable[Samples], started_at: float) -> list[list[Word]]:
    whisper, talkers = load_whisper(DRAFT_MODEL), []
    for voice in voices:
        cutter, words = phrase_cutter(), []
        for phrase in filter(None, [*cutter.push(voice), cutter.unfinished()]):
            at = started_at + phrase.start / RATE_HZ
            for word in whisper.read(Request(phrase.samples)).words:
                words += [Word(at + word.start, at + word.end, it) for it in plain(word.text).split()]
        talkers.append(words)
    return talkers


def play(events: Sequence[Event], passes: Passes, threads: int) -> list[tuple[float, Caption]]:
    """Each caption, with when it was given."""
    captioner, order, given, idle = Captioner(), count(), [], threads
    times = accumulate((getattr(it, "emitted_at", 0.0) for it in [*events, None]), max)
    queue: list[Any] = [(at, next(order), it, None) for at, it in zip(times, [*events, None], strict=True)]
    while queue:
        now, _, what, heard = heapq.heappop(queue)
        if heard:
            given += [(now, it) for it in captioner.done(what, heard) if isinstance(it, Caption)]
            idle += 1
        elif what:
            captioner.receive(what)
        else:
            captioner.close()
        while idle and (task := captioner.next_task(threads)):
            began_s, heard = time.process_time(), task.heard_by(passes)
            heapq.heappush(queue, (now + time.process_time() - began_s, next(order), task, heard))
            idle -= 1
    return given


def felt(given: Sequence[tuple[float, Caption]], talkers: list[list[Word]]) -> Felt:
    streams = defaultdict[str, list[tuple[float, Caption]]](list)
    for at, line in given:
        streams[line.stream].append((at, line))
    first_s, lasting_s, changes, total = [], [], 0, 0
    for lines in streams.values():
        words, ends, screens = list[str](), dict[int, float](), dict[float, list[str]]()
        for at, line in lines:
            screens[at] = words + (its := plain(line.text).split())
            if line.final:
                ends |= {len(words) + index: end for index, end in _true_ends(line, its, talkers).items()}
                words += its
        seen, since, before = dict[int, float](), dict[int, float](), list[str]()
        for at, screen in screens.items():
            changes += len(before) - len(_matches(before, screen))
            spoken = min((index for index, end in ends.items() if end > at + 0.1), default=len(words))
            since, before = {it: since.get(it, at) for it in _matches(words[:spoken], screen) if it in ends}, screen
            seen = since | seen
        first_s += [min(at for later, at in seen.items() if later >= it) - ends[it] for it in seen]
        lasting_s += [at - ends[it] for it, at in since.items()]
        total += len(words)
    return Felt(first_s, lasting_s, changes, total)


def _true_ends(line: Caption, words: list[str], talkers: list[list[Word]]) -> dict[int, float]:
    """By the talker with whom the line shares most."""
    spoken = [[it for it in its if line.start - 0.3 < it.end < line.end + 0.3] for its in talkers]
    ends = ({a: its[b].end for a, b in _matches(words, [it.text for it in its]).items()} for its in spoken)
    return max(ends, key=len)


def _matches(one: list[str], other: list[str]) -> dict[int, int]:
    same = shared_start(one, other)
    runs = [(-same, -same, same), *SequenceMatcher(None, one[same:], other[same:], False).get_matching_blocks()]
    return {same + a + it: same + b + it for a, b, size in runs for it in range(size)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+", type=Path)
    parser.add_argument("--recogniser")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    passes = load_recogniser(arguments.recogniser)
    threadpool_limits(1)
    for folder in arguments.runs:
        for room in (run := Run.load(folder)).scenario.rooms:
            scene = (evidence := gather(run, room, Findings())).truth.scene
            talkers = true_words((scene.dry(it, 0, scene.samples) for it in range(room.talkers)), run.started_at)
            events, began_s = list(replay(run, room.name, evidence.history, clear=True)), time.process_time()
            given = play(events, passes, arguments.threads)
            cores = (time.process_time() - began_s) * RATE_HZ / scene.samples
            first_s, lasting_s, changes, words = felt(given, talkers)
            figures = {
                "first_s_p50_p90_p99": np.percentile(first_s, [50, 90, 99]).round(2).tolist(),
                "lasting_s_p50_p90_p99": np.percentile(lasting_s, [50, 90, 99]).round(2).tolist(),
                "changes_per_100_words": round(100 * changes / words),
                "cores": round(cores, 2),
            }
            print(json.dumps({"run": str(folder), "room": room.name, **figures}), flush=True)


if __name__ == "__main__":
    main()
