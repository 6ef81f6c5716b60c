# ruff: noqa
# fmt: off
# mypy: ignore-errors
import re,sys,tomllib,os
from pathlib import Path
from micmesh.lab.day.draw import scenario
from micmesh.lab import scenario as S
from micmesh.lab.rooms import render
SOUND=Path('sound')
def toml(name):
    kind,seed=name.split('-'); seed=int(seed)
    pa=lambda t,p: re.sub(r'pa = .*',f'pa = "{p}"',t)
    if kind=='roving': return pa(scenario('panel',seed,True),'roving')
    if kind=='desk': return pa(scenario('panel',seed,True),'roving')+'desk_feed = true\n'
    if kind=='key': return pa(scenario('keynote',seed,True),'presenter')
    if kind=='deskkey': return pa(scenario('keynote',seed,True),'presenter')+'desk_feed = true\n'
    if kind=='pres': return pa(scenario('panel',seed,True),'presenter')
    if kind=='spread': return re.sub(r'seed = \d+',f'seed = {seed}',(SOUND/'scenarios/lively.toml').read_text())+'node_spread = 0.33\n'
    return pa(scenario(kind,seed,True),'none')
def folder(name,speech='voices'):
    return next(iter(render(S.parse(tomllib.loads(toml(name))),SOUND/speech,noises=SOUND/'noises').values()))
if __name__=='__main__': print(sys.argv[1],folder(sys.argv[1]))
