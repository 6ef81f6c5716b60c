"""The venue's judges pass a faultless record, and name each breach that is planted in it."""

import base64
import re
from copy import deepcopy
from pathlib import Path

import msgspec
import numpy as np
import pytest

from audit import venue
from audit.record import Frame
from audit.venue.evidence import Evidence
from audit.venue.verdict import judge

MICROPHONE = np.random.default_rng(0).normal(0, 1000, (1, 400_000)).astype("<i2")
ERASED, SPARED = "1-a", "2-a"
STARTS = {ERASED: 1, SPARED: 16}  # with a mute from 6 to 15 between, and the close at 40


def frame(stream, seq, start=None):
    first = 16_000 * (start or STARTS[stream]) + 1024 * seq
    audio = base64.b64encode(MICROPHONE[0, first % 400_000 :][:1024].tobytes()).decode()
    made = {"type": "frame", "stream": stream, "seq": seq, "epoch": 1, "nodes": [0, 1], "reference": 0, "active": 1}
    made |= {"degraded": False, "samples": 1024, "captured_at": first / 16_000, "emitted_at": 0, "audio": audio}
    return made | {"digest": msgspec.convert(made | {"digest": ""}, Frame).true_digest()}


def write(key, value, at):
    return {"type": "write", "key": key, "value": value, "sent_at": at, "received_at": at + 0.1, "ok": True}


def read(at, **values):
    return {"type": "read", "proxy": 0, "values": values, "sent_at": at, "received_at": at + 0.1}


def faultless():
    frames = [frame(stream, seq) for stream in STARTS for seq in range(48)] + [frame("3-a", 0, start=35)]
    earlier = [frame("0-a", 0, start=-9)]
    heard = {stream: "la " * 6 + f"word{start}x" for stream, start in STARTS.items()}
    lines = [{"stream": it, "start": start, "end": start + 3, "text": heard[it]} for it, start in STARTS.items()]
    lines[1] |= {"text": "mended", "heard": heard[SPARED]}

    def stock(when, proxy):
        gone = ERASED if when == "erased" else None
        sound = earlier if when in ("old", "upgraded") else frames
        meeting = {"id": "m", "title": "T", "state": "closed", "retention_days": 1, "talkers": {}}
        details = [it for it in lines if it["stream"] != gone]
        return {"type": "stock", "when": when, "proxy": proxy, "missing": None} | {
            "meeting": meeting | {"erased": [[0.5, 4.6]] if gone else []},
            "transcript": {"whole": True, "details": details},
            "found": {"word1x": not gone, "mended": True},
            "frames": [it for it in sound if it["stream"] != gone],
            "text": " ".join(it["text"] for it in details),
        }

    live = frames + earlier
    live += [{"type": "saved"} | {name: it[name] for name in ("stream", "seq", "digest")} for it in live]
    screen = [{"type": "captions", "reset": True, "lines": [[it["stream"], it["start"], it["text"]] for it in lines]}]
    staff = [write("state", "muted", 6), read(7, state="muted") | {"confirmed": True}, write("state", "open", 15)]
    staff += [write("title", "A", 16), write("title", "B", 20), read(21, title="A"), read(30, title="B")]
    staff += [write("state", "closed", 40), {"type": "erase", "streams": [ERASED]}]
    staff += [stock(when, proxy) for when in ("closed", "erased", "upgraded") for proxy in (0, 1)] + [stock("old", 0)]
    logs = {"roamer": live, "library": live, "screen-0": screen, "screen-1": screen, "staff": staff}
    logs["site"] = [{"type": "fault", "part": "proxy-0", "at": 32, "until": 33}, {"type": "verify", "status": 0}]
    logs["phones"] = [{"type": "order", "phone": 0, "state": 0, "span": [15.2, 20]}]
    return Evidence({name: [*map(deepcopy, log)] for name, log in logs.items()}, MICROPHONE)


def stock(record, when, proxy=0):
    return record.of("staff", "stock", when=when, proxy=proxy)[0]


def details(record, when):
    return stock(record, when)["transcript"]["details"]


def shown(record):
    return record.logs["screen-1"][0]["lines"]


def add(log, **line):
    return lambda record: record.logs[log].append(line)


PLANTED = {
    "change_not_held": add("staff", **read(25, title="A")),
    "stale_on_return": add("staff", **read(34, title="A")),
    "client_raised": add("library", type="raised", error="InputError"),
    "progress": lambda it: it.logs["roamer"][96].update(late=True),
    "muted_but_heard": add("roamer", **frame("4-a", 0, start=10)),
    "sound_misdated": lambda it: it.logs["library"][16].update(captured_at=2.2),
    "seq_order": add("roamer", **frame(SPARED, 47)),
    "digest_false": lambda it: it.logs["roamer"][3].update(epoch=2),
    "gap_damaged": add("roamer", type="gap", stream=SPARED, first=48, last=49, why="damaged"),
    "two_contents": lambda it: stock(it, "closed")["frames"][3].update(digest="another"),
    "saved_never_said": lambda it: it.logs["library"].pop(),
    "saved_lost": lambda it: stock(it, "closed", 1)["frames"].pop(3),
    "live_not_archived": add("library", **frame(SPARED, 48)),
    "resume_lacks": lambda it: it.logs["roamer"].pop(47),
    "phone_not_stopped": add("phones", type="order", phone=1, state=0, span=[14, 16]),
    "phone_let_in": add("staff", type="phone_asked", url="/live", status=400),
    "line_lost": lambda it: details(it, "closed").pop(0),
    "caption_missed": lambda it: shown(it).pop(0),
    "caption_doubled": lambda it: shown(it).append(["1-b", 2, "la la la la again"]),
    "correction_unseen": lambda it: details(it, "closed")[1].update(text="mended again"),
    "proxies_differ": lambda it: stock(it, "erased", 1)["transcript"]["details"][0].update(text="another"),
    "not_whole": lambda it: stock(it, "closed").update(missing="3 frames are damaged"),
    "speech_unread": lambda it: details(it, "closed")[0].update(end=1.5),
    "line_doubled": lambda it: details(it, "closed").append(details(it, "closed")[0] | {"start": 2}),
    "line_of_no_sound": lambda it: details(it, "erased").append(details(it, "closed")[0]),
    "search_wrong": lambda it: stock(it, "erased")["found"].update(word1x=True),
    "export_words_wrong": lambda it: stock(it, "erased").update(text="word1x mended"),
    "erased_but_kept": lambda it: stock(it, "erased")["frames"].append(frame(ERASED, 5)),
    "erased_too_much": lambda it: stock(it, "erased")["frames"].pop(5),
    "line_erased_too": lambda it: details(it, "erased")[0].update(text="uncorrected"),
    "upgrade_changed": lambda it: stock(it, "upgraded")["frames"].pop(),
    "crashed": add("site", type="exited", part="proxy-1", status=1),
    "command_failed": add("site", type="upgrade", status=1, said="no"),
    "nothing_checked": lambda it: details(it, "closed").clear(),
}


def test_a_faultless_record_passes():
    assert judge(faultless())[0] == {}


@pytest.mark.parametrize("breach", PLANTED)
def test_a_planted_breach_is_named(breach):
    PLANTED[breach](record := faultless())
    assert breach in judge(record)[0]


def test_every_kind_of_breach_is_planted():
    source = "".join(it.read_text() for it in Path(venue.__file__).parent.glob("*.py"))
    assert set() < {*re.findall(r'Breach\(\s*"(\w+)"', source)} <= PLANTED.keys()
