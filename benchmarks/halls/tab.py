# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,json,numpy as np,collections as c
D=c.defaultdict(dict)
for f in sys.argv[1:]:
    if f.startswith('-'): continue
    for l in open(f):
        if l.startswith('{'): d=json.loads(l); D[d['room'].split('-')[0],d['tag']][d['room']]=d
for (kind,tag),rs in sorted(D.items()):
    line=f'{kind:7}{tag:12}{len(rs):2}'
    for m in [m for m in next(iter(rs.values())) if m not in('tag','room','s')]:
        a=lambda k:np.mean([d[m][k] for d in rs.values()])
        line+=f" | {m[:4]} {a('gain'):5.1f} m{a('miss'):4.0f} i{a('intr'):4.0f} l{a('lost'):3.0f} g{a('ghosts'):3.1f}"
    print(line,' ',' '.join(f"{d['open']['gain']:.0f}" for _,d in sorted(rs.items())))
