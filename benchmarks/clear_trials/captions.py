# ruff: noqa
"""usage: cap.py RUN VARIANT..."""

import sys, json, pickle, hashlib, math, time, re
from pathlib import Path
from collections import defaultdict
import numpy as np
from scipy.special import log_softmax
from meeteval.wer.wer.cp import cp_word_error_rate
from micmesh.client import captions as C, attribution as A
from micmesh.client.asr import moonshine as M, phrases as P
from micmesh import gate as G
from micmesh.lab.check import words as W
from micmesh.lab.check.signals import in_band

f = Path(sys.argv[1])
if not (f / "cap.pkl").exists():
    from micmesh.lab.check.run import Run
    from micmesh.lab.check.history import read_history
    from micmesh.lab.check.findings import Findings
    from micmesh.lab.check.replay import replay
    from micmesh.lab.scene import Scene

    run = Run.load(f)
    room = run.scenario.rooms[0]
    h = read_history(run, room, Findings())
    scene = Scene.load(run.scenes[room.name])
    pickle.dump(
        dict(
            ev={c: [e for e in replay(run, room.name, h, clear=c)] for c in (True, False)},
            said=W._said(scene),
            turns=[
                (t.talker, t.start / 16000 + run.started_at, t.stop / 16000 + run.started_at, t.text)
                for t in scene.turns
            ],
            who={s.id: h.identity(s.id) for s in h.streams},
        ),
        open(f / "cap.pkl", "wb"),
    )
R = pickle.load(open(f / "cap.pkl", "rb"))
MEMO = pickle.load(open(f / "memo.pkl", "rb")) if (f / "memo.pkl").exists() else {}
rec = M.Recogniser()


def decode(xs, beams=1, lp=0.0, rms=0.06):
    """Beam search over the mean log-probabilities of several versions of one phrase."""
    ins = []
    for x in xs:
        audio = np.pad(x * (rms / np.sqrt(np.mean(x**2))), (0, max(0, 8000 - len(x))))
        mask = np.ones((1, len(audio)), np.int64)
        (enc,) = rec._encoder.run(None, {"input_values": audio[None].astype("f4"), "attention_mask": mask})
        ins.append(
            dict.fromkeys(rec._cache_names, np.zeros((1, 8, 0, 36), "f4"))
            | {"encoder_hidden_states": enc, "encoder_attention_mask": mask}
        )
    live, done = [(0.0, [1], ins)], []
    for step in range(math.ceil(6.5 * max(len(xs[0]), 8000) / 16000) + 2):
        cands = []
        for score, toks, ins in live:
            new, lg = [], 0
            for i in ins:
                logits, *caches = rec._decoder.run(
                    None, i | {"input_ids": np.array([toks[-1:]]), "use_cache_branch": np.array([step > 0])}
                )
                new.append(i | {n: c for n, c in zip(rec._cache_names, caches) if step == 0 or ".decoder." in n})
                lg = lg + log_softmax(logits[0, -1]) / len(ins)
            cands += [(score + lg[t], toks + [int(t)], new) for t in np.argpartition(-lg, beams)[:beams]]
        cands.sort(key=lambda c: -c[0])
        cands = [c for c in cands[:beams] if c[0] > cands[0][0] - 4]
        done += [c for c in cands if c[1][-1] == 2]
        live = [c for c in cands if c[1][-1] != 2]
        if not live or len(done) >= beams:
            break
    score, toks, _ = max(done or live, key=lambda c: c[0] / len(c[1]))
    text = " ".join(
        b"".join(rec._pieces[t] for t in toks if t > 2).decode(errors="ignore").replace("\u2581", " ").split()
    )
    return text, score / (len(toks) - 1), bool(done)


def asr(x, beams=1, band=0, pad=0, noise=0, ens=0, rms=0.06):
    if not x.any():
        return "", 0, True
    k = hashlib.md5(x.tobytes()).hexdigest(), beams, band, pad, noise, ens, rms
    if k not in MEMO:
        if band:
            x = in_band(x).astype("f4")
        if pad:
            x = np.pad(x, int(pad * 16000))
        if noise:
            x = x + noise * x.std() * np.random.default_rng(0).standard_normal(len(x)).astype("f4")
        MEMO[k] = decode([x] + [np.pad(x, (384 * (i + 1) // (ens + 1), 0)) for i in range(ens)], beams, rms=rms)
    return MEMO[k]


def unloop(t):
    return re.sub(r"\b((?:\w[\w']* ){1,6}?)(?:\1){2,}", r"\1", t + " ").strip()


DEF = [(m, dict(vars(m))) for m in (C, A, P, G)]
copy = A.Spectrograms.is_copy


def captions(
    clear=True,
    nocopy=0,
    oracle=0,
    conf=-9,
    sconf=-9,
    act=0,
    loop=0,
    quiet=-99,
    beams=1,
    band=0,
    pad=0,
    noise=0,
    ens=0,
    rms=0.06,
    dump=0,
    **k,
):
    for m, d in DEF:
        for n, v in d.items():
            if n.isupper() or n[1:].isupper():
                setattr(m, n, k.get(n[1:].lower(), v))
    A.Spectrograms.is_copy = (lambda *a: False) if nocopy else copy
    c = C.Captioner()
    acts = defaultdict(list)
    for e in R["ev"][clear]:
        c.receive(e)
        if hasattr(e, "active"):
            acts[e.stream].append((e.captured_at, e.active, float(np.square(e.waveform).sum())))
    c.close()
    texts = defaultdict(list)
    acts = {s: np.array(v) for s, v in acts.items()}
    for b, x in sorted(c._finished, key=lambda p: p[0]):
        if not len(x):
            continue
        t, lp, ended = asr(x, beams, band, pad, noise, ens, rms)
        t = W.plain(t)
        a = acts[b.stream]
        m = (a[:, 0] > b.start - 0.03) & (a[:, 0] < b.end)
        mean = np.average(a[m, 1], weights=a[m, 2] + 1e-20)
        sure = int((a[m, 1] > 0.9).sum())
        if loop:
            t = unloop(t)
        over = {}
        for tk, s, e, _ in R["turns"]:
            over[tk] = over.get(tk, 0) + max(0, min(e, b.end) - max(s, b.start))
        if dump:
            print(
                f"{b.start - R['turns'][0][1]:6.1f} {b.end - b.start:4.1f} {b.stream[-4:]} a={mean:.2f} n={sure} lp={lp:.2f} {ended} { {k: round(v, 1) for k, v in over.items() if v} } {t}"
            )
        if lp < conf or (lp < sconf and b.end - b.start < 1.5) or sure < act:
            continue
        texts[R["who"][b.stream]].append(t)
    texts = sorted((" ".join(v) for v in texts.values()), key=len, reverse=True)[:20]
    e = cp_word_error_rate(R["said"], dict(enumerate(texts)), reference_sort=False, hypothesis_sort=False)
    return dict(wer=100 * e.errors / e.length, like=100 * e.insertions / e.length, dele=100 * e.deletions / e.length)


for v in sys.argv[2:]:
    t = time.process_time()
    r = eval(f"captions({v})")
    print(
        "RES",
        json.dumps(dict(room=f.name[5:] + f.name[:4], variant=v or "base", cpu=time.process_time() - t, **r)),
        flush=True,
    )
    pickle.dump(MEMO, open(f / "memo.pkl", "wb"))
