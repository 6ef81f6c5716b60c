# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,pickle; from trk import *
from micmesh.dsp.tracking.tracker import Tracker
def one(name):
    r=Room(name); s=Sim(r); s.filtering=False; f=s.finder; T=f.tracker; up=T.update; D=[]; net=T._log_odds
    def odds(h,k):
        o=net(h,k)
        for i,a in enumerate(h):
            for j,b in enumerate(k):
                if a is not b and a.hearings==1 and a not in k and a.has_mouth and b.has_mouth and b.hearings>3 and a.k>=0:
                    D.append((name,a.paths,b.paths,a.k==b.k,np.linalg.norm(a.m-b.m),o[i,j],a.held_hearings,a.heard_slot-b.heard_slot,np.sort(b.scores_db)[-2]-np.median(b.scores_db),r.dist(b.k,0).min()))
        return np.array([[9. if a.k==b.k else -9. for b in k] for a in h])
    ab=Track.absorb
    def absorb(a,b):
        if b.has_mouth: a.m=b.m
        ab(a,b)
    Track.absorb=absorb
    def update(hs,slot,**k):
        mid=slot-4
        for h in hs:
            w=r.whose(h.paths,mid); t=np.flatnonzero(r.turn[:,mid-4:mid+4].any(1)&(w>=w.max()-.03)&(w>.5))
            h.k=t[0] if len(t) and h.has_mouth else -1; h.m=r.mouth[h.k,mid]
        up([h for h in hs if h.k>=0],slot,**k)
    T.update=update; T._log_odds=odds; s.talkers=None
    def refresh(slot): f.refresh(slot); return (),{},(),{}
    s.refresh=refresh; s.streams=lambda:0; s.run(); return D
with mp.Pool(5,maxtasksperchild=1) as P: pickle.dump(sum(P.map(one,sys.argv[1:],1),[]),open('pairs.pk','wb'))
