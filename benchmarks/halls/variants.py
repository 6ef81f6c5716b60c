# ruff: noqa
# fmt: off
# mypy: ignore-errors
from sim import *
base=Sim
class truth(Sim):
    "true mouths and rankings, 1 s after the first speech"
    def __init__(s,r): super().__init__(r); s.finder=s.talkers=None; s.paths={}
    def holder(s,slot):
        w=np.flatnonzero(s.r.amp[:,:max(slot-4,1)].any(0)); return s.r.amp[:,w[-1]].argmax() if len(w) else -1
    def refresh(s,slot):
        r=s.r; sc={}
        for k in range(r.K):
            if r.turn[k,:slot].sum()>12:
                if r.turn[k,slot-4] or k+1 not in s.paths:
                    p=r.true_paths(k,slot-4); s.paths[k+1]={n:(float(d),float(x)) for n,(d,x) in enumerate(zip(*p)) if x}
                x=-10*np.log10(r.dist(k,slot)**2+.3)
                if r.desk is not None: x[r.desk]=x.max()+6 if s.holder(slot)==k else -50
                sc[k+1]=dict(enumerate(x.tolist()))
        s.regroup(slot,sc); return s.groups,dict(s.paths),(),{}
    def streams(s): return {t:(t,t) for t in s.paths},()
from dataclasses import replace
from micmesh.dsp.codec.framing import passthrough_frame
class d2(Sim):
    USE=False
    def arrange(s):
        groups,paths,moved,_=s.now; s.desk=desk=s.finder.desk
        for t in moved: s.sep.forget(t)
        refs={g.track:([n for n in g.nodes if n!=desk][0],0) for g in groups}
        s.sep.arrange([(n,0) for n in by_rank(Plan(0,0,0,groups)) if n!=desk or s.USE][:24],refs,refs); s.sep.aim(paths)
        s.seg={t:s.seg.get(t) or Segmenter(trained_net()) for t in refs}
    def push(s,slot,blocks):
        est=super().push(slot,blocks)
        for g in s.now[0]:
            if g.reference==s.desk:
                x=passthrough_frame(s.r.block(slot-1)[s.desk],blocks[s.desk]); s.us=.98*getattr(s,'us',x@x)+.02*(x@x); e=est[g.track]
                est[g.track]=replace(e,voice=x,reference=x,channels=((s.desk,0),),usual_energy=s.us)
        return est
class d3(d2): USE=True
class nopa(Sim):
    def __init__(s,r): super().__init__(r); s.finder._loudspeakers.sift=lambda speech,*a:speech
class bestref(Sim):
    def regroup(s,slot,scores,faulty=frozenset()):
        p=s.finder.tracker.presenter; r=s.r
        if p and p.serial in scores:
            x=10*np.log10(r.E[0,0][:,r.turn[0]].sum(1)/r.E[1,0][:,r.turn[0]].sum(1)); sc=dict(scores[p.serial]); sc[int(x.argmax())]=max(sc.values())+4; scores[p.serial]=sc
        super().regroup(slot,scores,faulty)
class shun(Sim):
    def regroup(s,slot,scores,faulty=frozenset()):
        T=s.finder.tracker; p=T.presenter
        if p and p.serial in scores:
            rest=1+sum(min(t.hearings/20,1)*.3*10**((t.scores_db-np.median(t.scores_db))/10) for t in T.confirmed.values() if t is not p)
            pen=dict(zip(s.finder._columns,10*np.log10(rest+0*p.scores_db))); scores[p.serial]={n:v-pen[n] for n,v in scores[p.serial].items()}
        super().regroup(slot,scores,faulty)
