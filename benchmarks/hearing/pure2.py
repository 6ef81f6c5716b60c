# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,numpy as np,multiprocessing as mp
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.training.tracking.examples import *
from micmesh.lab.training.tracking.examples import _label
from micmesh.dsp.tracking import precursor as P, detection as D
from micmesh.dsp.tracking.tdoa import *
from micmesh.dsp.tracking.gcc_phat import *
def one(f):
    r=SketchedRoom.load(f); lab,levels=Labeller(r),LevelHistory(); places={}; out=[]; rows=[]
    for s in range(8,900,4):
        sk=unpack(r.sketches[s-8:s],r.arrived[s-8:s]); w=levels.window(sk,4); W=w.weights()
        ds=detect(sk.phasors,W,list(places.values())); ls=_label(ds,lab,r.amplified[s-8:s],s)
        pa=[d for d,l in zip(ds,ls) if l.roles[0] and not l.roles[1]]
        for d,(k,ro,_) in zip(ds,ls):
            p=d.paths
            if all(ro) and pa:
                dm=lab.distances_m(k,s); near=dm<=np.sort(dm)[7]; ww=p.strengths**2
                ok=np.abs(changes(TdoaVector(dm*SAMPLES_PER_M,near*1.),p))<10
                q=pa[0]; _,lag=D.likeness(d.beam,q.beam[:,:,None]); has=q.paths.strengths!=0
                qq=q.paths; mid=qq.delays[(np.exp(-(wrapped(qq.delays[:,None]-qq.delays)/100)**2)@np.abs(qq.strengths)).argmax()]
                lead=(mid-p.delays-lag[0])%1024; ln=(qq.delays-p.delays-lag[0])%1024; agree=has&(np.abs(wrapped(ln))<8)
                row=[ww@ok/ww.sum()]; keeps=[(lead>130)&(lead<750),(lead>200)&(lead<750),(lead>200)&(lead<750)|((lead>60)&(lead<750)&~agree),(lead>170)&(lead<750)]
                for keep in keeps: row+=[(ww*keep)@ok/(ww@keep) if ww@keep else np.nan,(ww*keep)@ok/(ww@ok+1e-9)]
                out.append(row); rows+=[(lead[n],ok[n],ww[n]) for n in np.flatnonzero(ww)]
                if 'clean' in sys.argv[1]: p=TdoaVector(p.delays,p.strengths*keeps[3]) if np.count_nonzero(p.strengths*keeps[3])>1 else None
            if ro[0] and p: k=k if ro[1] else -1; places[k]=followed(places.get(k,p),p,d.weight)
    R=np.array(rows); H=lambda m:np.histogram(R[m,0],np.arange(0,1025,64),weights=R[m,2])[0].round()
    return f'{len(out)} {np.nanmean(out,0).round(2)}\n  ok {H(R[:,1]>0)}\n  no {H(R[:,1]==0)}'
with mp.Pool(4) as p: print(*p.map(one,sys.argv[2:]),sep='\n')
