# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,json,numpy as np,collections
R={}
for f in sys.argv[1:]:
    if f!='-v': R|=json.load(open(f))
G=collections.defaultdict(list)
for n,r in sorted(R.items()): G[n if '-v' in sys.argv else n.split('-')[0]].append(r)
G['all']=list(R.values()); K=list(r); print(' '*18,*(f'{k[:7]:>7}' for k in K))
for g,rs in G.items(): print(f'{g:15}{len(rs):3}',*(f'{np.nanmean([r[k] for r in rs]):7.3f}' for k in K))
