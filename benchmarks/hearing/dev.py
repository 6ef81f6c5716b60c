# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""writes the dev scenarios"""
import sys,re,random
from pathlib import Path
from micmesh.lab.day.draw import scenario,kind_of
out=Path(sys.argv[1]); out.mkdir(exist_ok=True,parents=True); base=int(sys.argv[2])
def w(n,s,t): (out/f'{n}-{s}.toml').write_text(t)
def pa(t,p): return re.sub(r'pa = .*',f'pa = "{p}"',t)
for n in range(50):
    s=base+n; t=scenario(kind_of(n),s,True)
    w(kind_of(n),s,pa(t,'none'))
for n in range(16):
    s=base+100+n; t=pa(scenario('panel',s,True),'roving'); w('roving',s,t)
    if n<8: w('desk',s,t+'desk_feed = true\n')
    s=base+120+n; t=pa(scenario('keynote' if n%3 else 'panel',s,True),'presenter'); w('presenter',s,t)
    if n<4: w('deskpres',s,t+'desk_feed = true\n')
S=Path('scenarios')
def re_(n,s): return re.sub(r'seed = \d+',f'seed = {s}',(S/f'{n}.toml').read_text())
for n in range(8):
    s=base+140+n
    w('spread',s,re_('lively',s)+'node_spread = 0.33\n')
    w('noisy',s,re.sub(r'clatter_per_min = \d+','clatter_per_min = 30',scenario('board' if n%2 else 'workshop',s,True)))
    w('tidy',s,scenario(kind_of(n),s,False))
    if n<4:
        w('sixteen',s,re_('sixteen',s)); w('thirty',s,re.sub(r'talkers = \d+','talkers = 30',re_('sixteen',s))); w('moves',s,re_('everyone-moves',s))
