# ruff: noqa
from lib import *

SIZE, HOP = 1024, 256
WINDOW = (np.hanning(SIZE + 1)[:SIZE] ** 0.5 / 2**0.5).astype("f4")


def by_rank(groups):
    return [n for rank in zip_longest(*(g[1] for g in groups)) for n in rank if n is not None]


def dereverberated(
    heard, aims, m=10, taps=6, delay=2, every=16, memory_s=30.0, top_hz=7400, young=0.1, floor_share=0.01
):
    """Blocks by slot and node, as `heard` has them. A sample needs the input up to SIZE - delay * HOP samples later."""
    lo, hi = min(heard), max(heard) + 1
    N = 1 + max(n for b in heard.values() for n in b)
    B = int(top_hz * SIZE / 16000)
    D = m * taps
    reach = delay + taps - 1
    x = np.zeros((N, (hi - lo + every + 8) * 1024), "f4")
    there = np.zeros((N, hi - lo + every + 8), bool)
    for slot, blocks in heard.items():
        for n, b in blocks.items():
            x[n, (slot - lo + 4) * 1024 :][:1024] = b.astype("f4") / 256
            there[n, slot - lo + 4] = True
    y = x.copy()
    R = np.zeros((B, D, D), "c8")
    P = np.zeros((B, D, N), "c8")
    G = P.copy()
    seats = [None] * m
    keep = np.float32(np.exp(-every * 0.064 / memory_s))
    floor = 0.0
    age = np.zeros(m)
    served = np.zeros(N)
    total = 0.0
    groups = []
    eye = np.arange(D)
    for a in range(4, hi - lo + 4, every):
        k = every * 4
        nodes = np.flatnonzero(there[:, a : a + every + 1].any(1))
        groups = aims.get(a + lo - 4, (0, groups))[1]
        for i, n in enumerate(seats):  # an input keeps its seat for as long as it sends
            if n is not None and not there[n, a - 3 : a].any():
                seats[i] = None
                rows = np.arange(i, D, m)
                R[:, rows] = 0
                R[:, :, rows] = 0
                P[:, rows] = 0
                G[:, rows] = 0
                age[i] = 0
        free = [n for n in by_rank(groups) if n not in seats and n < N and there[n, a - 1]]
        seats = [free.pop(0) if n is None and free else n for n in seats]
        if not len(nodes) or seats == [None] * m:
            continue

        def stft(rows, first, count):
            return fft.rfft(
                np.lib.stride_tricks.sliding_window_view(x[rows, first : first + (count - 1) * HOP + SIZE], SIZE, 1)[
                    :, ::HOP
                ]
                * WINDOW
            )[..., :B].transpose(2, 1, 0)

        X = stft(nodes, a * 1024, k)
        past = stft([n or 0 for n in seats], a * 1024 - reach * HOP, k + reach) * np.array(
            [n is not None for n in seats], "f4"
        )
        Z = np.concatenate([past[:, t : t + k] for t in range(taps)], 2)
        late = Z @ G[..., nodes]
        w = fft.irfft(late.transpose(2, 1, 0), SIZE) * WINDOW
        for q in range(4):
            y[nodes, a * 1024 + q * HOP : a * 1024 + q * HOP + k * HOP] -= w[..., q * HOP : (q + 1) * HOP].reshape(
                len(nodes), -1
            )
        ok = there[nodes, a : a + every].repeat(4, 1).T
        e = np.abs((X - late) * ok) ** 2
        power = (e / (np.median(e.mean((0, 1))) ** -1 * e.mean((0, 1)) + 1e-3)).mean(2)
        floor = keep * floor + (1 - keep) * power.mean(1, keepdims=True)
        W = (Z / (power + floor_share * floor + 1e-16)[..., None]).conj().transpose(0, 2, 1).astype("c8")
        R *= keep
        R += W @ Z
        P *= keep
        P[..., nodes] += W @ X
        age += k
        total = keep * total + 1
        served *= keep
        served[nodes] += ok.mean(0)
        A = R.copy()
        d = R[:, eye, eye].real
        A[:, eye, eye] += (
            np.tile(1e-4 + young * (D / (age + 1)) ** 2, taps).astype("f4") * d
            + 1e-6 * d.mean(1, keepdims=True)
            + 1e-20
        )
        G[..., nodes] = np.linalg.solve(A, P[..., nodes]) * np.minimum(total / (served[nodes] + 1e-3), 1).astype("f4")
    return {slot: {n: y[n, (slot - lo + 4) * 1024 :][:1024] for n in blocks} for slot, blocks in heard.items()}
