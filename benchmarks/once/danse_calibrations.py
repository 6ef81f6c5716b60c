import sys,os,multiprocessing,torch,numpy as np,msgspec
from pathlib import Path
from torch import distributed
from micmesh.lab.training.filter.training import Machines
from micmesh.lab.training.filter.scoring import *
from micmesh.lab.training.filter.calibration import calibrate
from micmesh.lab.training.filter.recipe import load_recipe
from micmesh.dsp.mwf.network import load_weights,WEIGHTS_FILE
torch.set_num_threads(1); n=int(sys.argv[1]); Machines('FIRST:8791',3,n,1).join()
mine={f.name:f.read_bytes() for f in Path('recordings').glob('*.pickle')}; sh=[None]*3
distributed.gather_object(mine,sh if n==0 else None)
if n: sys.exit()
for s in sh:
    for k,v in s.items(): Path('recordings',k).write_bytes(v)
R=[load_room(f) for f in sorted(Path('recordings').glob('*.pickle'))]; print(len(R),flush=True)
c=load_recipe(Path('src/micmesh/lab/training/filter/danse.toml')).calibration
def f(v):
    start,steps,lr=v; W=load_weights(WEIGHTS_FILE)
    if start: W|={k:a for k,a in load_weights(Path('fin.npz')).items() if k.startswith('risks')}
    T={k:torch.tensor(a) for k,a in W.items()}
    if steps: calibrate(T,[s for i,r in enumerate(R) if i%4 for s in r],msgspec.structs.replace(c,steps=steps,learning_rate=lr),np.random.default_rng(0))
    print(v,'\n'+table(R[::4],{k:t.detach().numpy() for k,t in T.items()},[.1,1,10]).replace('        ',' '),flush=True)
with multiprocessing.get_context('fork').Pool(6) as p: p.map(f,[(0,0,0),(1,0,0),(0,200,4e-4),(1,200,4e-4),(0,60,4e-4),(0,200,1.2e-4)],1)
