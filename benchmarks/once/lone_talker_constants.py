import sys,json,time,pickle
from benchmarks.lone_talker import *
from micmesh.dsp.mwf import covariances as C, model as M, filter as F, network as N, separator as S
from micmesh.lab.training.filter import episode as EP
def wrap(cls,name,fn):
    o=getattr(cls,name); setattr(cls,name,lambda self,*a,**k:fn(o(self,*a,**k)))
def f(job):
    p,v=job; out=Path('res')/f'k{p.name}@{abs(hash(v))}.json'
    if out.exists(): return json.loads(out.read_text())
    G=dict(globals()); G['c']=Conditions(loss=0); exec(v,G); c=G['c']
    a=Alone(Example(Path('rooms')/p.name)); ex=a.example
    guards=defaultdict(lambda:Guard(1.0)); D={}
    for est,l in play(ex,Separator(),c,range(min(ex.tracks),ex.slots-1),np.random.default_rng(0)):
        for t in l.tracks:
            if t.talker==a.talker and not t.is_spare and (e:=est[t.stream]).reference is not None:
                d=guards[t.stream].decide(e)
                if l.frame in a.references: D[l.frame]=(e.voice,e.reference,a.image(l.frame,t.nodes[0]),0 if d.filtered else 1 if d.samples is None else 2)
    v,r,im,opt=map(np.array,zip(*D.values())); en=lambda x:np.square(in_band(x.ravel()).reshape(x.shape)).sum(1)
    ev,er,ei=en(v-im),en(r-im),en(im); g=lambda e:float(10*np.log10(ei.sum()/e.sum()/a.best_snr)); k=ei>.01*ei.mean()
    r=[g(ev),float(np.median(10*np.log10(er/ev)[k])),g(np.choose(opt,[ev,ei,er]))]; out.write_text(json.dumps(r)); return r
R=sorted(Path('sc').iterdir()); base=None
with multiprocessing.get_context('fork').Pool(5,maxtasksperchild=1) as P:
    it=P.imap(f,[(p,v) for v in sys.argv[1:] for p in R])
    for v in sys.argv[1:]:
        a=np.array([next(it) for _ in R]); base=a if base is None else base; d=a-base
        print(f'{v[:70]:70}',a.mean(0).round(2),d.mean(0).round(2),(d.std(0)/3).round(2),flush=True)
