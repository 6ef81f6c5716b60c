# ruff: noqa
import os, sys, pickle, json, time
from pathlib import Path
from itertools import zip_longest
import numpy as np
from scipy import fft, signal
from micmesh.client.asr import Recogniser
from micmesh.lab.check.words import plain, _errors
from micmesh.lab.check.signals import in_band
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.mwf.grid import synthesise, BINS

_rec = None
from micmesh.dsp.mwf import filter as F
from micmesh.dsp.mwf.grid import analyse

_post, GAINS = F.post_filter, [0, 0]


def _tap(xp, gains, *a):
    GAINS[:] = gains, _post(xp, gains, *a)
    return GAINS[1]


F.post_filter = _tap


def asr(x):
    global _rec
    _rec = _rec or Recogniser()
    return plain(_rec.transcribe(np.asarray(in_band(x), "f4")))


def by_rank(groups):
    return [n for rank in zip_longest(*(g[1] for g in groups)) for n in rank if n is not None]


EDGES = np.unique(np.geomspace(5, 200, 24).astype(int))


def bands(x):
    s = np.abs(fft.rfft(np.lib.stride_tricks.sliding_window_view(x, 512)[::128] * np.hanning(512))) ** 2
    return np.add.reduceat(s, EDGES, 1)[:, :-1] ** 0.3


def likeness(x, dry):
    a, b = bands(x), bands(dry)

    def n(v):
        v = v - v.mean(0)
        v = v / (np.linalg.norm(v, axis=0) + 1e-20)
        return v

    return max(float((n(a[k : len(a) - 8 + k]) * n(b[2:-6])).sum(0).mean()) for k in range(8))


def separate(heard, aims, images=False, weights=False):
    """By stream: voice (from slot lo), active by slot, and images by slot."""
    sep, epoch, moves, before = Separator(), None, {}, None
    lo, hi = min(heard), max(heard) + 1
    out, tails = {}, {}
    for slot in sorted(aims):
        e, groups, paths = aims[slot]
        if before is not None and slot > before + 1:
            sep.skip(slot - before - 1)
        before = slot
        if not groups:
            continue
        if e != epoch:
            for s, _, m in groups:
                if moves.get(s, m) != m:
                    sep.forget(s)
            epoch, moves = e, {s: m for s, _, m in groups}
            refs = {s: (nodes[0], 0) for s, nodes, _ in groups}
            sep.arrange([(n, 0) for n in by_rank(groups)[:24]], refs, refs)
            ch = set(by_rank(groups)[:24])
        sep.aim(paths)
        rng = np.random.default_rng(slot)
        lost = set(np.flatnonzero(rng.random(64) < 0.015)) - {n for n, _ in refs.values()}
        got = sep.push(
            {(n, 0): np.asarray(b, "f4") / 256 for n, b in heard.get(slot, {}).items() if n in ch and n not in lost}, {}
        )
        for s, est in got.items():
            o = out.setdefault(
                s,
                dict(
                    voice=np.zeros((hi - lo + 8) * 1024, "f4"), active=np.zeros(hi - lo + 8, "f4"), images={}, nodes={}
                ),
            )
            i = slot - 1 - lo + 4
            o["voice"][i * 1024 + 512 :][:1024] = est.voice
            o["active"][i] = est.active
            own = next(g[1] for g in groups if g[0] == s)
            o["nodes"][i] = (
                own,
                [sep._channels[m][0] for m in sep.filter.model.bands[1].mics],
                by_rank(groups)[:24],
                lost,
            )
            tr = sep.filter.trace
            if weights and tr and sep.filter._has_unlearned_frame and (src := sep._source_of(s)) in tr.fit.sources:
                row = list(tr.fit.sources).index(src)
                k = tr.rows.index(row)
                w = np.zeros((len(sep._channels), BINS), "c8")
                q = w.copy()
                for band, sol in zip(sep.filter.model.bands, tr.fit.bands):
                    cv = band.covariances
                    e = np.zeros_like(sol.whitened)
                    e[cv.references[src]] = 1
                    w[band.mics, band.bins] = cv.whiten((cv.spread(src, e) * sol.power[:, row, None]).sum(0))
                    q[band.mics, band.bins] = cv.whiten(e) / tr.fit.precision[row, band.bins]
                g = 10 ** (sep._normaliser._mics[:, :1] / 20)
                ref = sep.filter.references[src]
                g = (g / g[ref] * tr.seen.present[:, None]).astype("f4")
                o.setdefault("w", {})[i] = dict(
                    nodes=[c[0] for c in sep._channels],
                    ref=ref,
                    w=(w.conj() * g)[:, :600].copy(),
                    q=(q.conj() * g)[:, :600].copy(),
                    gains=GAINS[0][:, k].copy(),
                    y=GAINS[1][k] * tr.seen.amplitude / sep.gains[src],
                    pre=tr.fit.voices[row] * tr.seen.amplitude / sep.gains[src],
                    err=tr.fit.error[row] * tr.seen.level / sep.gains[src] ** 2,
                    lost=lost,
                )
            if images and tr and sep.filter._has_unlearned_frame and (src := sep._source_of(s)) in tr.fit.sources:
                row = list(tr.fit.sources).index(src)
                im = np.zeros((len(sep._channels), BINS), "c8")
                for k, band in enumerate(sep.filter.model.bands):
                    im[band.mics, band.bins] = sep.filter.model.image(tr.fit, row, k)
                g = 10 ** (sep._normaliser._mics[:, :1] / 20)
                hm = sep.filter.model.bands[1].mics
                w = synthesise((im * tr.seen.amplitude / g)[hm])
                o["images"][i] = ([sep._channels[m][0] for m in hm], (w * 256).astype("f2"))
    return out


def score(room, voices):
    texts, like = {t: [] for t in room["said"]}, []
    for t, a, b, s, dry in room["turns"]:
        if s is None:
            continue
        x = voices[s][a:b]
        texts[t].append(asr(x))
        like.append((likeness(x, dry), b - a))
    n = sum(len(v.split()) for v in room["said"].values())
    e = sum(_errors({0: room["said"][t]}, [" ".join(texts[t])]) for t in texts)
    l, w = np.array(like).T
    return dict(wer=round(100 * e / n, 2), like=round(100 * np.average(l, weights=w), 2), n=n)


def emit(folder, variant, r):
    print("RES", json.dumps(dict(room=Path(folder).name, variant=variant, **r)), flush=True)
