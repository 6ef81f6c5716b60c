"""The rig that shows where a venue's time goes counts what the checker counts."""

import json
import re

import msgspec

from benchmarks.time_spent import frames, machines
from benchmarks.time_spent.meter import READINGS, Process, Reading
from micmesh.protocol.plan import GATEWAY_ID


def frame(stream, seq, at, age_s, degraded=False):
    times = {"captured_at": at, "emitted_at": at + age_s, "received_at": at + age_s}
    return {"type": "frame", "room": "a", "stream": stream, "seq": seq, "degraded": degraded, **times}


def write_run(folder, duration_s):
    folder.mkdir(exist_ok=True)
    (folder / "run.json").write_text(
        json.dumps({"started_at": 0, "scenario": {"duration_s": duration_s}, "faults": []})
    )


def write_machine(folder, cores_by_role):
    def reading(at):
        processes = [
            Process(pid, *role, cores * at, 0.0, cores * at, 0.0, at, False)
            for pid, (role, cores) in enumerate(cores_by_role.items())
        ]
        return Reading(at, 8, {"user": at, "idle": 7 * at}, processes)

    write_run(folder, 60)
    (folder / READINGS).write_bytes(msgspec.json.Encoder().encode_lines([reading(20), reading(24)]))


def test_a_takeovers_late_frames_count_and_backfill_does_not(tmp_path, capsys):
    events = [frame("1-1", seq, 0.064 * seq, max(1 - 0.064 * seq, 0.2), degraded=seq < 15) for seq in range(115)]
    events += [{"type": "same_talker", "room": "a", "stream": "1-2", "as": "1-1", "takeover": True, "received_at": 7}]
    events += [frame("1-2", seq, 7.4 + 0.064 * seq, 0.5 if seq < 5 else 0.2, degraded=seq < 5) for seq in range(100)]
    (tmp_path / "events.jsonl").write_text("\n".join(map(json.dumps, events)))
    write_run(tmp_path, 14)
    frames.main(tmp_path)
    assert re.search(r"\| all \| 200 \| \S+ \| 2.50%", capsys.readouterr().out)


def test_a_room_counts_where_its_nodes_are_and_its_twin_apart(tmp_path, capsys):
    near, far = tmp_path / "near", tmp_path / "far"
    write_machine(near, {("node", "a", 0): 0.5, ("gateway", "a", None): 0.1})
    write_machine(far, {("gateway", "a", 1): 0.2})
    (far / "notes.jsonl").write_text(json.dumps({"room": "a", "at": 1, "node": GATEWAY_ID + 1, "kind": "takeover"}))
    machines.main([near, far])
    table = capsys.readouterr().out
    assert "| near | 8 | 1 |" in table
    assert "| far | 8 | 0 |" in table
    assert "| leader | 1.0 | 0.200 |" in table
    assert "| twin | 1.0 | 0.100 |" in table
    machines.main([far])
    assert "| far | 8 | 0 |" in capsys.readouterr().out
