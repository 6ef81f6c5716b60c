"""Holds a meeting while proxies, captioners, archive servers and stores fail, and judges what its clients got."""

import argparse
import asyncio
import json
import secrets
import sys
from dataclasses import replace
from pathlib import Path

import aiohttp

from audit.clock import set_clock
from audit.rooms import draw_room, render
from audit.venue.evidence import Evidence
from audit.venue.site import Site
from audit.venue.story import MICROPHONES, Story
from audit.venue.verdict import judge

_LOOP_S = 97


def main() -> int:
    parser = argparse.ArgumentParser("python -m audit.venue", description=__doc__)
    parser.add_argument("--speech", type=Path, required=True, help="speech in LibriSpeech layout")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="of room and faults (default: new)")
    parser.add_argument("--out", type=Path, help="default: runs/venue-SEED; a run found there is only judged again")
    parser.add_argument("--seconds", type=int, default=240, help="of the meeting")
    parser.add_argument("--calm", action="store_true", help="no faults, to see whether a breach needs one")
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument("--phones", action="store_true", help="phones behind a bridge, in place of nodes")
    kinds.add_argument("--upgrade-from", metavar="MICMESH", help="the command of 0.3, which holds a meeting first")
    options = parser.parse_args()
    out: Path = (options.out or Path(f"runs/venue-{options.seed}")).resolve()
    print(f"Seed {options.seed}, in {out}", flush=True)
    if not out.exists():
        room = replace(draw_room(options.seed, 0), nodes=MICROPHONES, talkers=2, at_once=0.9)
        render(room, options.speech, _LOOP_S, out / "room")
        set_clock()
        asyncio.run(_play(out, options))
    breaches, counts = judge(Evidence.load(out))
    (out / "verdict.json").write_text(json.dumps({"breaches": breaches, "counts": counts}, indent=1))
    lines = [f"BROKEN {kind} x{len(cases)}: {cases[0]}" for kind, cases in breaches.items()]
    print(counts, *lines or ["Every promise held."], sep="\n")
    return int(bool(breaches))


async def _play(out: Path, options: argparse.Namespace) -> None:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True)) as session:
        story = Story(Site(out), session, options.seed)
        await story.play(options.seconds, phones=options.phones, calm=options.calm, earlier=options.upgrade_from)


if __name__ == "__main__":
    sys.exit(main())
