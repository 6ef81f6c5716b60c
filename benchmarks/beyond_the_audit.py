"""Reads an audit's client records for promises that it has no check of. It judges nothing, and only counts.

python beyond_the_audit.py FOLDER...   Each has run.json, plans.jsonl, ROOM-READER.jsonl and ROOM-provenance.jsonl.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

READERS = ("steady", "restless", "exact", "latecomer", "historian")


def lines(path):
    return [json.loads(line) for line in path.open()] if path.exists() else []


def findings(folder, room, nodes, run):
    start = run["started_at"]
    records = {reader: lines(folder / f"{room}-{reader}.jsonl") for reader in READERS}
    orders = [it for it in lines(folder / f"{room}-chair.jsonl") if it["type"] != "meeting"]
    archive = {(it["stream"], it["seq"]): it for it in lines(folder / f"{room}-provenance.jsonl")}
    steady = {(it["stream"], it["seq"]): it for it in records["steady"] if it["type"] == "frame"}
    erasures = [it for it in orders if it["type"] == "erase" and it["status"] != 404]
    switches = [it for it in orders if it["type"] != "erase"]
    mutes = list(zip(switches[::2], switches[1::2]))
    for order in orders:
        yield f"order {order['type']} {order['status']}", ""
    for reader, record in records.items():
        begun, linked = set(), set()
        for it in record:
            at = it["received_at"] - start
            if it["type"] == "same_talker" and it.get("takeover"):
                if it["stream"] in begun - linked:
                    yield "takeover told after its first frame", f"{reader} {it['stream']} at {at:.2f}"
                linked.add(it["stream"])
            elif it["type"] == "saved" and not {*it["on"]} <= {*range(nodes)}:
                yield "saved on no node", f"{reader} {it}"
            elif it["type"] == "gap" and reader == "steady":
                yield f"steady got a gap, {it['why']}", f"{it['stream']} {it['first']}-{it['last']} at {at:.2f}"
            elif it["type"] == "frame":
                begun.add(it["stream"])
                name = f"{reader} {it['stream']}:{it['seq']} of {it['captured_at'] - start:.2f} at {at:.2f}"
                kept = archive.get((it["stream"], it["seq"]), it)
                for key, within in (("captured_at", 0.001), ("emitted_at", 0.001), ("active", 0.011)):
                    if abs(it[key] - kept[key]) > within:
                        yield f"{key} differs from the archive's", name
                if not it["audio"]:
                    continue
                for order in erasures:
                    theirs = it["stream"] in order["streams"] and it["captured_at"] < order["sent_at"]
                    if theirs and (after := it["received_at"] - order["received_at"]) > 0:
                        yield f"erased sound came after the answer {order['status']}", f"{name}, {after:.2f} s after"
                for mute, unmute in mutes:
                    if mute["received_at"] + 0.01 < it["captured_at"] < unmute["sent_at"] - 0.074:
                        yield f"muted sound came after the answer {mute['status']}", name
    for _ in archive.keys() - steady.keys():
        yield "archived, and never held against the truth", ""
    streams = defaultdict(list)
    for frame in steady.values():
        streams[frame["stream"]].append(frame)
    last = start + run["scenario"]["duration_s"]
    for stream, frames in streams.items():
        if frames[0]["captured_at"] < last - 12 and frames[-1]["captured_at"] > last - 2:
            yield "open through the last 12 s", ""
            if all(it["degraded"] or it["late"] for it in frames if it["captured_at"] > last - 12):
                yield "open, with no good frame in the last 12 s", stream
    down = [(it["at"], it["until"] or math.inf, it["nodes"]) for it in run["faults"] if it["do"] == "kill"]
    newest = {}
    for plan in (it for it in lines(folder / "plans.jsonl") if it["room"] == room and "node" in it):
        before = newest.get(plan["node"], plan)
        rebooted = any(plan["node"] in who and a < plan["at"] and b > before["at"] for a, b, who in down)
        if plan["epoch"] < before["epoch"] and not rebooted:
            yield "a node adopted a lower epoch", f"{plan['node']} at {plan['at'] - start:.2f}"
        newest[plan["node"]] = plan


def main():
    totals, rooms = Counter(), Counter()
    for folder in map(Path, sys.argv[1:]):
        run = json.loads((folder / "run.json").read_text())
        for room in run["scenario"].get("room") or run["scenario"]["rooms"]:
            found = defaultdict(list)
            for kind, detail in findings(folder, room["name"], room["nodes"], run):
                found[kind].append(detail)
            for kind, details in found.items():
                totals[kind] += len(details)
                rooms[kind] += 1
                if details[0]:
                    print(folder.name, room["name"], f"{kind} x{len(details)}: {details[0]} .. {details[-1]}")
    for kind in sorted(totals):
        print(f"{kind}: {totals[kind]} in {rooms[kind]} rooms")


if __name__ == "__main__":
    main()
