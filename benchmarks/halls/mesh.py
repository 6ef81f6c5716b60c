# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""mesh.py TAG open|silent speech|voices ROOM: one room in the whole mesh"""
import sys,os,shutil,rooms; from pathlib import Path
from micmesh.lab.day.running import Day,DrawnRoom,_run_room
from micmesh.lab.day.results import MESH
from micmesh.node.settings import NodeSettings
tag,rests,speech,name=sys.argv[1:]
if tag=='off': import micmesh.dsp.tracking.tracker as T; T.FAR=-1
kind,seed=name.split('-'); d=Path('scratch/days')/f'{tag}-{rests}-{name}'
day=Day(d,True,rooms.SOUND/speech,rooms.SOUND/'noises',speech=='speech',NodeSettings(silent_rests=rests=='silent'))
print(tag,rests,name,_run_room(day,DrawnRoom('panel',int(seed),rooms.toml(name)),[MESH]),flush=True)
out=Path('scratch')/'mesh'; out.mkdir(exist_ok=True); shutil.copy(next((d/'rooms').glob('*.json')),out/f'{tag}_{rests}_{name}.json'); shutil.rmtree(d)
