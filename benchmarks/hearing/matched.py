# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""How well does a matched precursor test name the holder? Hints are the truth-labelled followed mouths."""
import sys,numpy as np,multiprocessing as mp
from scipy.ndimage import maximum_filter1d
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.training.tracking.examples import *
from micmesh.lab.training.tracking.examples import _label
from micmesh.dsp.tracking import precursor as P, detection as D
from micmesh.dsp.tracking.tdoa import *
from micmesh.dsp.tracking.gcc_phat import *
def curves(ph,beam,paths):
    st = paths.delays[np.argsort(-np.abs(paths.strengths))[:3]]
    leads = (st[0] + np.median(wrapped(st - st[0])) - LAGS) % 1024
    cr = [np.einsum("bsn,bs->bn", ph[:, : 8 - late], beam[:, late:].conj()) for late in (0, 1)]
    o = P._overlap(np.stack([leads, 1024 - leads])); o *= ((leads > 150) & (leads < 850)) / np.linalg.norm(o, axis=0)
    return np.einsum("knl,kl->nl", [correlations(it) / chance(it)[:, None] for it in cr], o)
def one(f):
    r=SketchedRoom.load(f); lab,levels=Labeller(r),LevelHistory(); places={}; out=[]; F=None; Num=Den=0
    for s in range(8,1500,4):
        sk=unpack(r.sketches[s-8:s],r.arrived[s-8:s]); w=levels.window(sk,4); W=w.weights()
        ds=detect(sk.phasors,W,list(places.values())); ls=_label(ds,lab,r.amplified[s-8:s],s)
        h=np.flatnonzero(r.amplified[s-8:s].all(0)); pa=[d for d,l in zip(ds,ls) if l.roles[0] and not l.roles[1]]
        if len(h) and pa and h[0] in places and len(places)>3:
            res=D._Residual(sk.phasors,W); q=pa[0].paths; beam=pa[0].beam
            if MODE!='plain':
                al=sk.phasors*(1 if F is None else 1); 
                if F is None: F=np.zeros((192,len(q.delays)),'c8'); q0=q; F+=steering(q.delays)*q.strengths
                b=(sk.phasors@F.conj()[:,:,None])[:,:,0]/np.sqrt((np.abs(F)**2).sum(1))[:,None]; lv=np.abs(b)**2; beam=(b*(lv/(lv+4))/np.sqrt(lv+1)).astype('c8')
                Fn=np.einsum('bsn,bs->bn',sk.phasors,beam.conj()); den=(np.abs(beam)).sum(1)[:,None]; Num=Num*.98+Fn; Den=Den*.98+den
                X=sk.phasors
                F=(Num+2*steering(q0.delays)*q0.strengths)/(Den+2); q=q0
                c=curves((X-(b/np.sqrt((np.abs(F)**2).sum(1))[:,None])[:,:,None]*F[:,None]*(MODE=='cancel'))*W,beam,q)
            else:
                res._take_out(q,pa[0].heights,None); c=curves(res.phasors*W,beam,q)
            pass; row=[any(l.talker==h[0] and l.roles[1] for l in ls)]
            for width,K in (5,6),(11,4),(11,8):
                M=maximum_filter1d(c*c,width,axis=1,mode='wrap'); sc={}
                for k in range(r.in_turn.shape[1]):
                    dm=lab.distances_m(k,s-40 if s>60 else s); p=TdoaVector(dm*SAMPLES_PER_M,1/dm)
                    n=np.argsort(-np.abs(p.strengths))[:K]; wt=np.abs(p.strengths[n]); 
                    sc[k]=((M[n[:,None],(np.arange(1024)+p.delays[n,None].round().astype(int))%1024]-2.5).T@wt/np.linalg.norm(wt)).max()
                row.append(max(sc,key=sc.get)==h[0])
            out.append(row)
        for d,(k,ro,_) in zip(ds,ls):
            if ro[0]: k=k if ro[1] else -1; places[k]=followed(places.get(k,d.paths),d.paths,d.weight)
    o=np.array(out); return len(o),o.mean(0).round(2),o[~o[:,0]].mean(0).round(2)
MODE=sys.argv[1]
with mp.Pool(4) as p: print(MODE,*p.map(one,sys.argv[2:]),sep='\n')
