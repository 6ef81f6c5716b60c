# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""tracker only: trk.py 'mod.NAME=val ...' ... -- rooms"""
import sys,importlib,multiprocessing as mp; from sim import *
import micmesh.dsp.tracking.loudspeakers as LS
from micmesh.dsp.tracking.track import Track
def setp(p):
    for kv in p.split():
        k,v=kv.split('='); m,n=k.rsplit('.',1); mod=importlib.import_module('micmesh.dsp.tracking.'+m); assert hasattr(mod,n),n; setattr(mod,n,eval(v))
def one(a):
    p,name=a; setp(p); r=Room(name); s=Sim(r); s.filtering=False; rows=[]; f=s.finder; up=f.tracker.update; place=[]
    def update(hs,slot,**k):
        h=[x for x in hs if x.held_hearings]; mid=slot-4; who=np.flatnonzero(r.amp[:,mid]); ok=-1
        if h and len(who) and h[0].has_mouth: w=r.whose(h[0].paths,mid); ok=int(w[who[0]]>.6 and w[who[0]]>=w.max()-.05)
        up(hs,slot,**k)
        if len(who):
            t=[x for x in f.tracker.tracks if x.held_hearings and x.held_slot==slot]; rows.append((who[0],ok,(t[0].serial or 0) if t else -1,(r.whose(t[0].paths,mid)[who[0]]>.6) if t else 0))
    f.tracker.update=update; s.talkers=None
    def refresh(slot): f.refresh(slot); place.append(len(f.news.moved)); return (),{},(),{}
    s.refresh=refresh; s.streams=lambda:0; s.run(); R=np.array(rows); on=R[R[:,2]>0]
    C=np.zeros((r.K,on[:,2].max()+1)); np.add.at(C,(on[:,0],on[:,2]),1); from scipy.optimize import linear_sum_assignment as lsa
    pure=C.max(0).sum(); main=C[lsa(C,maximize=True)].sum(); n=len(R)
    return [100*x for x in((R[:,1]==1).mean(),(R[:,1]==0).mean(),main/n,(pure-main)/n,(len(on)-pure)/n,on[:,3].mean())]+[len(f.tracker.confirmed)-r.K,sum(place)]
if __name__=='__main__':
    i=sys.argv.index('--'); rooms=sys.argv[i+1:]
    for p in sys.argv[1:i]:
        with mp.Pool(int(os.environ.get('J',5)),maxtasksperchild=1) as P: R=np.array(P.map(one,[(p,n) for n in rooms],1))
        for g in (('roving','desk'),('key','pres')):
            m=np.array([n.split('-')[0] in g for n in rooms])
            if m.any(): print(g[0],'[%s]'%p,'mouth right %.0f wrong %.0f | track main %.1f spare %.1f WRONG %.1f placed %.0f | extra %.1f moved %.1f'%tuple(R[m].mean(0)),' ',' '.join('%.0f/%.0f'%(x[2],x[4]) for x in R[m]),flush=True)
