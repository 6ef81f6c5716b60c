# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,time,numpy as np,multiprocessing as mp,glob
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.training.tracking.examples import *
from micmesh.lab.training.tracking.examples import _label
from micmesh.dsp.tracking import detection as D
from micmesh.dsp.tracking.tdoa import *
from micmesh.dsp.tracking.gcc_phat import *
def pre(res,phasors,weights,mode):
    if not res.found: return
    best=max(res.found,key=lambda d:d.certainty); P=best.beam
    X=(res.phasors if 'resid' in mode else phasors)*weights
    c0=np.einsum('bsn,bs->bn',X,P.conj()); c1=np.einsum('bsn,bs->bn',X[:,:-1],P[:,1:].conj())
    r0,r1=correlations(c0)/chance(c0)[:,None],correlations(c1)/chance(c1)[:,None]
    L=np.arange(1024); a=lambda x:(1-x)*np.cos(np.pi*x)+np.sin(np.pi*x)/np.pi
    # beam's own origin is unknown: reference it to the strongest paths
    d,s=best.paths; o=d[np.abs(s).argmax()]
    Ld=(o-L)%1024; w0,w1=a(Ld/1024),a(1-Ld/1024); n=np.hypot(w0,w1)
    r=(r0*w0+r1*w1)/n*((Ld>150)&(Ld<850))
    from scipy.ndimage import maximum_filter1d
    ex=np.maximum(np.abs(r)-3,0)**2; sup=maximum_filter1d(ex,90,axis=1,mode='wrap'); sup=np.sort(sup,axis=0)[-6:].sum(0)
    l=sup.argmax(); near=(np.abs(wrapped(L-l-15.))<(70 if 'narrow' in mode else 110))
    lags,h=peaks(r*near)
    st=np.sign(h)*np.clip(np.abs(h)-3.1,0,None)
    if np.count_nonzero(st)<2 or sup.max()<3: return
    g=TdoaVector(lags.astype('f4'),(st/np.abs(st).max()).astype('f4'))
    n=len(res.found)
    if 'direct' not in mode: res.extract(g,True)
    if 'direct' in mode or ('both' in mode and len(res.found)==n):
        st=(np.clip(np.abs(h)-3.1,0,1)*h/30).astype('f4')
        D._LEAST_CERTAINTY,o=1,D._LEAST_CERTAINTY
        res._take_out(TdoaVector(g.delays,st),np.abs(h).astype('f4')+0.7,True); D._LEAST_CERTAINTY=o
class R(D._Residual):
    def __init__(s,*a):
        super().__init__(*a); R.last=s
D._Residual=R
def one(a):
    f,mode=a
    r=SketchedRoom.load(f); lab,levels=Labeller(r),LevelHistory(); places={}; A=[];U=[];N=[];cpu=0
    D._MOST_SEEDS=6 if 'seeds' in mode else 3
    D._LEAST_HINT=2.5 if 'lowhint' in mode else 4
    D._HINT_ROUNDS=3 if 'lowhint' in mode else 2
    D._LEAST_CERTAINTY=2 if 'lowcert' in mode else 3.5
    D._NEAR_BONUS=((12 if 'bonus' in mode else 5) * np.exp(-((LAGS / 14) ** 2))).astype(np.float32)
    for s in range(8,900,4):
        sk=unpack(r.sketches[s-8:s],r.arrived[s-8:s]); w=levels.window(sk,4); hints=list(places.values())
        if 'oracle' in mode:
            hints=[v for k,v in places.items() if k<0]+[TdoaVector((lab.distances_m(k,s)*SAMPLES_PER_M).astype('f4'),(0.4/lab.distances_m(k,s)*(lab.distances_m(k,s)<=np.sort(lab.distances_m(k,s))[12])).astype('f4')) for k in np.flatnonzero(r.in_turn[s-4])]
        t=time.process_time(); ds=D.detect(sk.phasors,w.weights(),hints)
        if 'pre' in mode and ds:
            res=R.last; pre(res,sk.phasors,w.weights(),mode); ds=sorted(res.found,key=lambda d:-d.certainty)
        cpu+=time.process_time()-t
        got=set(); N.append(len(ds))
        for d,(k,ro,_) in zip(ds,_label(ds,lab,r.amplified[s-8:s],s)):
            h=r.amplified[s-4].nonzero()[0]
            if k<0 and len(h) and h[0] not in got and lab.is_at_the_mouth(d.paths,h[0],s) and np.count_nonzero(d.paths.strengths)>2: k,ro=h[0],(1,1)
            if ro[0]:
                places[k if ro[1] else -1]=TdoaVector(d.paths.delays,d.paths.strengths*~r.is_desk)
                if ro[1]: got.add(k)
        for k in np.flatnonzero(r.in_turn[s-8:s].all(0)):
            en=np.median(r.images[:,k],axis=1)
            if en[s-8:s].mean()>0.15*en[r.in_turn[:,k]].mean(): (A if r.amplified[s-8:s,k].all() else U).append(k in got)
    return f"{np.mean(A) if A else 0:.2f}/{np.mean(U) if U else 0:.2f} {cpu:.1f}s {np.mean(N):.1f}"
fs=[f'scratch/dev/{n}.npz' for n in 'roving-7100 roving-7101 roving-7102 presenter-7122'.split()]
with mp.Pool(4) as p:
    for m in sys.argv[1:]: print(f'{m:24}',*p.map(one,[(f,m) for f in fs]),sep=' | ',flush=True)
