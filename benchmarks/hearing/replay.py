# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,json,multiprocessing as mp
from pathlib import Path
from micmesh.commands import replay_tracker as R
def one(f): return f.stem,R._replay(R.WEIGHTS_FILE,R.Thresholds(),f)._asdict()
with mp.Pool(8) as p: json.dump({k:{a:float(b) for a,b in v.items()} for k,v in p.map(one,[*map(Path,sys.argv[2:])],1)},open(sys.argv[1],'w'))
