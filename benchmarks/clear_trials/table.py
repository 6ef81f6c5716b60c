# ruff: noqa
import sys, json, glob, numpy as np

rows = {}
for f in glob.glob(sys.argv[1] + "/**/res-*.log", recursive=True):
    for l in open(f):
        if l.startswith("RES"):
            r = json.loads(l[4:])
            rows.setdefault(r["variant"], {})[r["room"]] = r
        elif "Error" in l:
            print(f[-20:], l.strip()[:150])
base = rows[sys.argv[2] if len(sys.argv) > 2 else "filter"]
for v, d in list(rows.items())[-int(sys.argv[3]) if len(sys.argv) > 3 else 0 :]:
    rs = [r for r in d if r in base]
    df = lambda k: np.array([d[r][k] - base[r][k] for r in rs])
    kinds = " ".join(f"{np.mean([d[r]['wer'] for r in rs if r.startswith(k)] or [0]):5.1f}" for k in "kpbwr")
    print(
        f"{v:62} n={len(rs):2} {kinds} | dwer {df('wer').mean():5.2f}±{df('wer').std() / len(rs) ** 0.5:.2f} dlike {df('like').mean():5.2f} cpu {np.mean([d[r].get('cpu', 0) for r in rs]):.0f}"
    )
