# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,os,time,multiprocessing as mp
from pathlib import Path
os.environ['MICMESH_JOBS']='1'
from micmesh.lab.training.tracking.rooms import record_room
S=Path('sound')
def one(a):
    out,seed=a; t=time.time()
    try: record_room(seed,S/'voices',S/'noises',S/'responses/otala.npy').save(Path(out)/f'{seed}.npz')
    except Exception as e: print(seed,'FAIL',repr(e)[:200],flush=True); return
    print(seed,round(time.time()-t),flush=True)
if __name__=='__main__':
    out=sys.argv[1]; os.makedirs(out,exist_ok=True)
    with mp.Pool(int(sys.argv[2]),maxtasksperchild=1) as p: list(p.imap_unordered(one,[(out,s) for s in range(*map(int,sys.argv[3:]))]))
