# ruff: noqa
from lib import *


def window(N, H):
    return (np.hanning(N + 1)[:N] ** 0.5 / (N / H / 2) ** 0.5).astype("f4")


def stft(x, N, H):
    return fft.rfft(np.lib.stride_tricks.sliding_window_view(x, N, -1)[..., ::H, :] * window(N, H))


def istft(X, N, H, n):
    w = fft.irfft(X, N) * window(N, H)
    y = np.zeros(n + N, "f4")
    for q in range(N // H):
        y[q * H : q * H + len(w) * H] += w[:, q * H : (q + 1) * H].ravel()
    return y[:n]


def seats_of(o, m, src):
    """(seat, sample) signals, and the slots at which a seat changes hands."""
    n = len(o["active"])
    x = np.zeros((m, n * 1024 + 2048), "f4")
    seats = [None] * m
    resets = {}
    for i, (own, high, rank, lost) in sorted(o["nodes"].items()):
        pool = [k for k in dict.fromkeys([*own, *rank]) if (k in high if src == "img" else k in rank)]
        for j, k in enumerate(seats):
            if k is not None and k not in pool:
                seats[j] = None
                resets.setdefault(i, []).append(j)
        free = [k for k in pool if k not in seats]
        seats = [free.pop(0) if k is None and free else k for k in seats]
        for j, k in enumerate(seats):
            if k is None:
                continue
            if src == "img":
                if i in o["images"] and k in o["images"][i][0]:
                    x[j, i * 1024 + 512 :][:1536] += o["images"][i][1][o["images"][i][0].index(k)].astype("f4") / 256
            elif (b := HEARD.get(i + 1 + LO - 4, {}).get(k)) is not None and (k not in lost or src == "whole"):
                x[j, (i + 1) * 1024 :][:1024] = b.astype("f4") / 256
    return x[:, : n * 1024], resets


def lp(
    o,
    src="img",
    m=8,
    taps=6,
    delay=2,
    N=1024,
    H=256,
    top=4000,
    mem=30.0,
    every=16,
    fl=1e-3,
    load=1e-4,
    young=0.1,
    own=0,
    clamp=0,
    p=1.0,
    sub=0,
    sm=0,
    step=1,
    thr=0.3,
    beam=0,
    add=0,
):
    x, resets = seats_of(o, m, src)
    y = o["voice"]
    if own:
        x = np.vstack([x, y])
    M = len(x)
    B = int(top * N / 16000)
    D = M * taps
    per = 1024 // H
    Yall = stft(y, N, H)
    Y = Yall[:, :B].T
    X = stft(x, N, H)[..., :B].transpose(2, 1, 0)
    T = Y.shape[1]
    act = signal.convolve(o["active"] > thr, np.ones(3), "full")[: len(o["active"])].repeat(per)[:T] > 0
    act = np.roll(act, (512 - N // 2) // H)
    act[: delay + taps * step] = False
    R = np.zeros((B, D, D), "c8")
    P = np.zeros((B, D, 1), "c8")
    G = P.copy()
    age = np.zeros(M)
    eye = np.arange(D)
    late = np.zeros_like(Y)
    floor = 0
    cnt = 0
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
                G[:, rows] = 0
                age[j] = 0
        Z = np.concatenate([X[:, ts - delay - k * step] for k in range(taps)], 2)
        late[:, ts] = (Z @ G)[..., 0]
        e = np.abs(Y[:, ts] - late[:, ts]) ** 2
        if sm:
            e = signal.convolve(e, np.hanning(2 * sm + 3)[1:-1, None] / (sm + 1), "same", "direct")
        keep = np.float32(np.exp(-every * 0.064 / mem))
        cnt = keep * cnt + 1
        floor = floor + (e.mean(1, keepdims=True) - floor) / cnt
        lam = (e + fl * floor + add * np.abs(Y[:, ts]) ** 2 + 1e-18) ** p
        W = (Z / lam[..., None].astype("f4")).conj().transpose(0, 2, 1)
        R *= keep
        R += W @ Z
        P *= keep
        P += W @ Y[:, ts, None]
        age += len(ts)
        A = R.copy()
        d = R[:, eye, eye].real
        A[:, eye, eye] += (
            np.tile(load + young * (D / (age + 1)) ** 2, taps).astype("f4") * d
            + 1e-6 * d.mean(1, keepdims=True)
            + 1e-20
        )
        G = np.linalg.solve(A, P)
    E = Y - late
    if clamp:
        E *= np.minimum(1, clamp * np.abs(Y) / (np.abs(E) + 1e-12))
    if sub:
        E *= (np.abs(E) ** 2 / (np.abs(E) ** 2 + sub * np.abs(late) ** 2 + 1e-20)) ** 0.5
    Yall[:, :B] = E.T
    return istft(Yall, N, H, len(y))


def pre(**k):
    sys.path.insert(0, str(Path(__file__).parent))
    from before import dereverberated

    h = dereverberated(HEARD, AIMS, **k)
    return {
        s: o["voice"]
        for s, o in separate({s: {n: b * 256 for n, b in bs.items()} for s, bs in h.items()}, AIMS).items()
    }


if __name__ == "__main__":
    f = Path(sys.argv[1])
    room = pickle.load(open(f / "room.pkl", "rb"))
    HEARD, AIMS = pickle.load(open(f / "heard.pkl", "rb"))
    LO = min(HEARD)
    exec(open(Path(__file__).parent / "more.py").read())
    for v in sys.argv[2:]:
        t0 = time.process_time()
        name, _, args = v.partition(":")
        k = eval(f"dict({args})")
        voices = pre(**k) if name == "pre" else {s: globals()[name](o, **k) for s, o in room["out"].items()}
        emit(f, v, dict(cpu=round(time.process_time() - t0, 1), **score(room, voices)))
