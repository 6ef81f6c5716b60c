# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,os,json,time,numpy as np,multiprocessing as mp
from pathlib import Path
from collections import Counter,defaultdict
from itertools import count
from micmesh.lab.replay.sketched_room import SketchedRoom
from micmesh.lab.replay.labels import Labeller
from micmesh.lab.training.tracking.examples import label_all as _label
from micmesh.dsp.tracking import places as P, tracker as T
from micmesh.dsp.tracking.loudspeakers import holder_among
from micmesh.dsp.tracking.nets import load_weights
from micmesh.dsp.tracking import detection as DD
exec(os.environ.get("PATCH",""))
det=P.detect
def one(a):
    f,w,th=a; r=SketchedRoom.load(f); lab=Labeller(r); pf=P.PlaceFinder(count(1).__next__,load_weights(Path(w))); pf.tracker.thresholds=T.Thresholds(**th); L=[]; pf._columns={n:n for n in range(len(r.nodes_m))}
    def d(*x):
        ds=det(*x); t=time.process_time(); L[:]=_label(ds,lab,r.amplified[s-8:s],s); return ds
    P.detect=d; H=defaultdict(list); hold={}; lg=[]; desk=[]; born={}; moved=0; merged={}
    for s in range(1,len(r.sketches)):
        for n in np.flatnonzero(r.arrived[s-1]).tolist(): pf.add(n,s-1,r.sketches[s-1,n].tobytes())
        if s%4 or s<8: continue
        pf.refresh(s); moved+=len(pf.tracker.moved); merged|=pf.tracker.merged
        for k,t in pf.tracker.confirmed.items():
            born.setdefault(k,(s,t.has_mouth))
            if t.heard_slot==s: H[k].append((s,L[t.rank].talker))
        from micmesh.dsp.tracking import loudspeakers as LS
        if getattr(LS,'LOG',0):
            q=LS.LOG.pop(); hh=np.flatnonzero(r.amplified[s-8:s].any(0)); lg.append((q.support,any(lab.is_at_the_mouth(q.paths,k,s) for k in hh)))
        h=holder_among(pf.tracker.confirmed.values()); hold[s]=h and h.serial; desk.append(pf.desk)
        if os.environ.get('V'): print(s,'turn',np.flatnonzero(r.in_turn[s-4]),'amp',np.flatnonzero(r.amplified[s-3]),'hold',hold[s],pf.desk,[f'{t.serial}<{L[t.rank].talker}{"m" if t.mouthless_hearings else ""}{"A" if t.amplified>.5 else ""}:{t.evidence:.0f} w{t.weight:.1f} tr{t.travel:.0f}{" MOVED" if t.serial in pf.tracker.moved else ""}' for t in pf.tracker.tracks if t.heard_slot==s])
    if lg and os.environ.get('LG'): g=np.array(lg); b=[0,10,15,20,25,30,40,60,100,999]; print(f.stem,np.histogram(g[g[:,1]>0,0],b)[0],np.histogram(g[g[:,1]==0,0],b)[0])
    own={k:(Counter(t for _,t in h if t>=0).most_common(1) or [(-1,0)])[0][0] for k,h in H.items()}
    ghost=[k for k,h in H.items() if sum(t>=0 for _,t in h)<max(1,len(h)/3)]
    got={(s,own[k]) for k,h in H.items() for s,t in h}; wrong=sum(t>=0 and t!=own[k] for k,h in H.items() for _,t in h)/max(1,sum(map(len,H.values())))
    R=[];HA=[]
    for k in range(r.in_turn.shape[1]):
        en=np.median(r.images[:,k],axis=1); m=en[r.in_turn[:,k]].mean()
        for s in hold:
            if r.in_turn[s-8:s,k].all() and en[s-8:s].mean()>.15*m:
                R.append((s,k) in got)
                if r.amplified[s-8:s,k].all(): HA.append(own.get(hold[s])==k)
    spoke=np.flatnonzero(r.in_turn.sum(0)>78); real=[own[k] for k in H if k not in ghost]; true=r.is_desk.argmax() if r.is_desk.any() else None
    return f.stem,dict(recall=np.mean(R),wrong=wrong,ghosts=len(ghost),extra=len(real)-len(set(real)),merged=len(merged),found=np.mean([k in real for k in spoke]),mouthless=sum(not m for _,m in born.values()),moved=moved,holder=np.mean(HA) if HA else np.nan,desk=np.mean([x==true for x in desk]))
if __name__=='__main__':
    w,jobs,out,*fs=sys.argv[1:]; th=json.loads(os.environ.get('TH','{}'))
    with mp.Pool(int(jobs)) as p: res=dict(p.map(one,[(Path(f),w,th) for f in fs],1))
    json.dump(res,open(out,'w'))
