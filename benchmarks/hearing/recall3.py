# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,time,numpy as np,multiprocessing as mp
from dataclasses import replace
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.training.tracking import examples as X
from micmesh.dsp.tracking import detection as D, precursor as P
from micmesh.dsp.tracking.tdoa import *
from micmesh.dsp.tracking.gcc_phat import LAGS
base=D._Residual; fol=X.followed
def one(a):
    f,mode=a
    class R(base):
        def __init__(s,p,w): super().__init__(p,w); s.p0,s.w=p,w
        def _take_out(s,p,h,o):
            n=len(s.found); super()._take_out(p,h,o)
            if 'first' in mode and n==0 and s.found: base.extract_precursor(s,s.w)
        def extract_precursor(s,w):
            if 'first' in mode or not s.found: return
            if 'only' in mode:
                b=max(s.found,key=lambda d:d.certainty); F=list(s.found); s.phasors=s.p0; base._take_out(s,b.paths,b.heights,b.origin); s.found=F
            super().extract_precursor(w)
    D._Residual=R
    D._NEAR_BONUS=((10 if 'b10' in mode else 5 if 'b5' in mode else 8) * np.exp(-((LAGS / 14) ** 2))).astype(np.float32)
    X.followed=(lambda a,b,w:b) if 'nofol' in mode else fol
    r=SketchedRoom.load(f); r=replace(r,sketches=r.sketches[:900]); e=X.examples_in(r,np.random.default_rng(0)); lab=X.Labeller(r)
    got={}
    for i,(s,k,ro) in enumerate(zip(e.slot,e.talker,e.roles)):
        if ro[0] and ro[1]:
            p=TdoaVector(*e.paths[i]); ok=np.abs(changes(TdoaVector(lab.distances_m(k,s)*SAMPLES_PER_M,np.ones(len(p.delays))),p))<10
            got[s,k]=(p.strengths**2)@ok/(p.strengths**2).sum()
    A,U=[],[]
    for s in range(8,900,4):
        for k in np.flatnonzero(r.in_turn[s-8:s].all(0)):
            en=np.median(r.images[:,k],axis=1)
            if en[s-8:s].mean()>0.15*en[r.in_turn[:,k]].mean(): (A if r.amplified[s-8:s,k].all() else U).append((s,k) in got)
    return f"{np.mean(A) if A else 0:.2f}/{np.mean(U):.2f} pure {np.mean(list(got.values())):.2f}"
fs=[f'scratch/dev/{n}.npz' for n in 'roving-7101 roving-7102 presenter-7122 spread-7140'.split()]
with mp.Pool(4) as p:
    for m in sys.argv[1:]: print(f'{m:14}',*p.map(one,[(f,m) for f in fs]),sep=' | ',flush=True)
