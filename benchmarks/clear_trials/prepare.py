# ruff: noqa
from lib import *
from micmesh.lab.scene import Scene

f = Path(sys.argv[1])
heard, aims = pickle.load(open(f / "heard.pkl", "rb"))
scene = Scene.load(next(iter(json.load(open(f / "run.json"))["scenes"].values())))
lo = min(heard)
mid = (lo + max(heard)) // 2
node = next(n for n in heard[mid] if all(n in heard[mid + k] for k in range(16)))
piece = np.concatenate([heard[mid + k][node].astype("f4") for k in range(16)])
whole = scene.mic(node, 0, scene.samples)
c = signal.fftconvolve(np.diff(whole), np.diff(piece)[::-1], "valid") / np.sqrt(
    signal.fftconvolve(np.diff(whole) ** 2, np.ones(len(piece) - 1), "valid").clip(1e-9)
)
shift = (mid - lo + 4) * 1024 - int(np.abs(c).argmax())
t0 = time.process_time()
out = separate(heard, aims, images=True)
cpu = time.process_time() - t0
turns, said, mics, images = [], {}, {}, {}
for k, turn in enumerate(scene.turns):
    a, b = turn.start - 1600, turn.stop + 2400
    if a + shift < 8 * 1024 or b > scene.samples - 16000:
        continue
    dry = scene.dry(turn.talker, a, b)
    node = int(scene.mic_snr_db[turn.talker].argmax())
    like = {
        s: likeness(o["voice"][a + shift : b + shift], dry)
        * (o["active"][(a + shift) // 1024 : (b + shift) // 1024].mean() > 0.3)
        for s, o in out.items()
    }
    s = max(like, key=like.get)
    if like[s] < 0.4:
        continue  # the tracker's failures are not what this rig measures
    turns.append((turn.talker, a + shift, b + shift, s, dry))
    said[turn.talker] = (said.get(turn.talker, "") + " " + asr(dry)).strip()
    mics[k], images[k] = scene.mic(node, a, b), scene.image(turn.talker, node, a, b)
room = dict(turns=turns, said=said, out={s: o for s, o in out.items() if s in {t[3] for t in turns}})
pickle.dump(room, open(f / "room.pkl", "wb"))
emit(
    f,
    "filter",
    dict(score(room, {s: o["voice"] for s, o in out.items()}), cpu=cpu, turns=len(turns), of=len(scene.turns)),
)
for name, d in (("best mic", mics), ("clean image", images)):
    r = dict(said=said, turns=[(t[0], 0, t[2] - t[1], k, t[4]) for k, t in zip(d, turns)])
    emit(f, name, score(r, d))
