# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,os,time,multiprocessing as mp,tempfile
from pathlib import Path
os.environ['MICMESH_JOBS']='1'
from micmesh.lab.replay.sketched_room import record
from micmesh.lab.scenario import load
S=Path('sound')
def unseen():
    d=Path(tempfile.mkdtemp())
    for a,b in dict(knock='footsteps',cup='alarm',typing='pouring',paper='alarm',cough='alarm',door='footsteps').items(): (d/a).symlink_to(S/'noises'/b)
    return d
def one(a):
    out,f=a
    try: record(load(f),S/'voices',unseen() if 'noisy' in f.stem else S/'noises').save(Path(out)/f'{f.stem}.npz')
    except Exception as e: print(f,'FAIL',repr(e)[:200],flush=True)
if __name__=='__main__':
    out=sys.argv[1]; os.makedirs(out,exist_ok=True); i,n=map(int,sys.argv[3:])
    with mp.Pool(int(sys.argv[2]),maxtasksperchild=1) as p: list(p.imap_unordered(one,[(out,f) for f in sorted(Path('scratch/scenarios').glob('*'),reverse=True)[i::n]]))
