# ruff: noqa
def plainv(o, noise=0, add=0, tilt=0):
    y = o["voice"]
    if add:
        y = y + add * seats_of(o, 1, "whole")[0][0]
    if noise:
        y = y + noise * y[np.abs(y) > 0].std() * signal.lfilter(
            [0.3], [1, -0.9], np.random.default_rng(0).standard_normal(len(y))
        ).astype("f4")
    if tilt:
        y = signal.lfilter([1, -tilt], [1], y).astype("f4")
    return y


def wpd(
    o,
    src="img",
    m=8,
    taps=4,
    delay=2,
    N=1024,
    H=256,
    top=4000,
    mem=30.0,
    bmem=3.0,
    every=16,
    fl=1e-3,
    load=1e-4,
    young=0.1,
    mode="pca",
    post=1,
    thr=0.3,
    bl=1e-2,
    mix=1.0,
    norm=0,
):
    """Late echoes out of every channel, then a beam toward the principal direction of what is left."""
    x, resets = seats_of(o, m, src)
    y = o["voice"]
    M = m
    B = int(top * N / 16000)
    D = M * max(taps, 1)
    per = 1024 // H
    Yall = stft(y, N, H)
    Y = Yall[:, :B].T
    X = stft(x, N, H)[..., :B].transpose(2, 1, 0)
    X = np.concatenate([X, Y[..., None]], 2)
    T = Y.shape[1]
    act = signal.convolve(o["active"] > thr, np.ones(3), "full")[: len(o["active"])].repeat(per)[:T] > 0
    act[: delay + taps] = False
    R = np.zeros((B, D, D), "c8")
    P = np.zeros((B, D, M + 1), "c8")
    G = P.copy()
    age = np.zeros(M)
    eye = np.arange(D)
    S = np.zeros((B, M + 1, M + 1), "c8")
    Nn = S.copy()
    w = np.zeros((B, M + 1), "c8")
    w[:, -1] = 1
    out = Y.copy()
    floor = 0
    cnt = 0
    I = np.eye(M, dtype="f4")
    idx = np.flatnonzero(act)
    pending = sorted(resets)
    for c in range(0, len(idx), every * per):
        ts = idx[c : c + every * per]
        while pending and pending[0] * per <= ts[0]:
            for j in resets[pending.pop(0)]:
                rows = np.arange(j, D, M)
                R[:, rows] = 0
                R[:, :, rows] = 0
                P[:, rows] = 0
                P[..., j] = 0
                G[:, rows] = 0
                age[j] = 0
                S[:, j] = 0
                S[:, :, j] = 0
                Nn[:, j] = 0
                Nn[:, :, j] = 0
        E = X[:, ts]
        if taps:
            Z = np.concatenate([X[:, ts - delay - k, :M] for k in range(taps)], 2)
            E = E - Z @ G
        b = (E * w[:, None]).sum(2)
        if post and src != "img":
            b = b * np.minimum(1, post * np.abs(Y[:, ts]) / (np.abs(b) + 1e-12))
        out[:, ts] = mix * b + (1 - mix) * E[..., -1]
        e = np.abs(out[:, ts]) ** 2 * 0.5 + 0.5 * np.abs(E[..., -1]) ** 2
        keep = np.float32(np.exp(-every * 0.064 / mem))
        bk = np.float32(np.exp(-every * 0.064 / bmem))
        cnt = keep * cnt + 1
        floor = floor + (e.mean(1, keepdims=True) - floor) / cnt
        lam = (e + fl * floor + 1e-18)[..., None].astype("f4")
        if taps:
            W = (Z / lam).conj().transpose(0, 2, 1)
            R *= keep
            R += W @ Z
            P *= keep
            P += W @ X[:, ts]
            age += len(ts)
            A = R.copy()
            d = R[:, eye, eye].real
            A[:, eye, eye] += (
                np.tile(load + young * (D / (age + 1)) ** 2, taps).astype("f4") * d
                + 1e-6 * d.mean(1, keepdims=True)
                + 1e-20
            )
            G = np.linalg.solve(A, P)
        if mode == "none":
            continue
        S *= bk
        S += E.transpose(0, 2, 1) @ E.conj()
        Nn *= keep
        Nn += (E / lam).transpose(0, 2, 1) @ E.conj()
        v = S[:, :M, -1] / (S[:, -1:, -1].real + 1e-20)  # each channel's part that is coherent with the voice
        Nm = Nn[:, :M, :M]
        tr = np.einsum("bmm->b", Nm).real[:, None, None] / M + 1e-20
        Nm = I * tr if mode == "pca" else Nm + bl * tr * I
        u = np.linalg.solve(Nm, v[..., None])[..., 0]
        w[:, :M] = (u / ((v.conj() * u).sum(1, keepdims=True).real + 1e-30)).conj()
        w[:, -1] = 0
    Yall[:, :B] = out.T
    return istft(Yall, N, H, len(y))


LATE = {}
from scipy.ndimage import uniform_filter1d as uf


def through(o, late_of, post=1, clamp=0, sub=0, val=0, pre=0, pw=1, scale=1):
    y = o["voice"].copy()
    A = np.zeros(BINS)
    Bq = A + 0
    mp = A + 0
    n = 0
    for i, d in o["w"].items():
        L = late_of(i, d)[:, :600]
        pad = lambda v: np.pad(v, (0, BINS - 600))
        v, r, q = pad((d["w"] * L).sum(0)), pad(L[d["ref"]]), pad((d["q"] * L).sum(0))
        if post == 1:
            v = _post_filter(np, d["gains"], v, r, v, q)
        if post == 2:
            v = v * np.minimum(np.abs(d["y"]) / (np.abs(d["pre"]) + 1e-12), 1.2)
        if val:
            a = np.clip(uf(A, 17) / (uf(Bq, 17) + 0.05), 0, val) ** pw
            p = uf(np.abs(d["y"] - a * v) ** 2, 3)
            n += 1
            mp += (p - mp) * max(1 / n, 0.005)
            w = 1 / (p + uf(np.abs(v) ** 2, 3) + 0.003 * mp + 1e-20)
            A = 0.99 * A + w * (d["y"] * v.conj()).real
            Bq = 0.99 * Bq + w * np.abs(v) ** 2
            v = v * a
        E = d["y"] - scale * v
        if clamp:
            E = E * np.minimum(1, clamp * np.abs(d["y"]) / (np.abs(E) + 1e-12))
        if sub:
            E = E * (np.abs(E) ** 2 / (np.abs(E) ** 2 + sub * np.abs(v) ** 2 + 1e-20)) ** 0.5
        if pre:
            E = E + pre * (d["pre"] - d["y"])
        y[i * 1024 + 512 :][:1536] += synthesise((E - d["y"]).astype("c8"))
    return y


from lib import _post as _post_filter


def fac(o, post=1, clamp=0, sub=0, **k):
    key = str(k)
    if key not in LATE:
        from before import dereverberated

        LATE.clear()
        LATE[key] = dereverberated(HEARD, AIMS, **(dict(m=8, top_hz=4000) | k))
    h = LATE[key]
    z = np.zeros(1024, "f4")

    def late_of(i, d):
        at = i + LO - 4
        return analyse(
            np.array(
                [
                    np.concatenate(
                        [HEARD[t][n].astype("f4") / 256 - h[t][n] if n in HEARD.get(t, ()) else z for t in (at, at + 1)]
                    )
                    for n in d["nodes"]
                ]
            )
        )

    return through(o, late_of, post, clamp, sub)


from micmesh.dsp.clear import wpe as WPE
from micmesh.dsp import codec

DEFAULTS = {k: v for k, v in vars(WPE).items() if k[:1] == "_" and k[1:].isupper()}


def on(o, post=1, clamp=1, sub=0, loss=1, thr=0.2, hang=4, code=0, tilt=0, gate=0, val=0, pre=0, pw=1, scale=1, **k):
    key = (id(o), str(k), loss, thr, hang)
    act = signal.convolve(o["active"] > thr, np.ones(hang + 1), "full") > 0.5
    if key not in LATE:
        for old in [x for x in LATE if x[1:] != key[1:]]:
            del LATE[old]
        vars(WPE).update(DEFAULTS | {"_" + a.upper(): b for a, b in k.items()})
        p = WPE.EchoPredictor()
        z = np.zeros(1024, "f4")
        got = LATE[key] = {}
        before = set()
        for i, (own, high, rank, lost) in sorted(o["nodes"].items()):
            at = i + LO - 4
            groups = AIMS[at + 1][1]
            nodes = list(dict.fromkeys([own[0], *(g[1][0] for g in groups), *own, *rank]))
            nodes = [n for n in nodes if n in rank]
            w = np.array(
                [
                    np.concatenate(
                        [
                            HEARD[t][n].astype("f4") / 256 if n in HEARD.get(t, ()) and not (loss and n in l) else z
                            for t, l in ((at, before), (at + 1, lost))
                        ]
                    )
                    for n in nodes
                ]
            )
            before = lost
            p.push([(n, 0) for n in nodes], w)
            if act[i]:
                L = analyse(p.predict())
                p.learn()
                if i in o["w"]:
                    got[i] = np.array(
                        [L[nodes.index(n), :600] if n in nodes else L[0, :600] * 0 for n in o["w"][i]["nodes"]]
                    )
    got = LATE[key]
    y = through(dict(o, w={i: o["w"][i] for i in got}), lambda i, d: got[i], post, clamp, sub, val, pre, pw, scale)
    fr = y[512:-512].reshape(-1, 1024)
    if gate:
        fr *= act[: len(fr), None]
    if code:
        t = (1 + (np.arange(1024) * 7.8125 / 500) ** 2) ** (tilt / 2)
        for i in np.flatnonzero(act[: len(fr)] & fr.any(1)):
            b = fft.idct(fft.dct(fr[i]) * t).astype("f4")
            fr[i] = fft.idct(fft.dct(codec.decode(codec.encode(b, b.std() * 0.02, code))) / t)
    return y


on2 = on
