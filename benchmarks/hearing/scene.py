# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys
from pathlib import Path
from micmesh.lab.rooms import render
from micmesh.lab.scenario import load, random_for
from micmesh.lab.scene import Scene
from micmesh.lab.replay.sketched_room import _energies, sketch_scene
S=Path('sound')
def scene(name):
    sc=load(f'scratch/scenarios/{name}.toml'); return sc,Scene.load(next(iter(render(sc,S/'voices',noises=S/'noises').values())))
if __name__=='__main__':
    sc,s=scene(sys.argv[1]); Path('scratch/dev').mkdir(exist_ok=True)
    sketch_scene(s,*_energies(s,s.samples//1024),sc.radio.loss,random_for(sc.seed,'sketches')).save(Path(f'scratch/dev/{sys.argv[1]}.npz'))
