# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""Real tracker + grouping + one filter + guard, no identity: each track belongs to whom it carried most."""
import sys,os,numpy as np,multiprocessing as mp
from pathlib import Path
from itertools import count
from collections import Counter,defaultdict
sys.path.insert(0,'benchmarks/hearing')
from scene import scene
from micmesh.lab.replay.sketched_room import SketchedRoom,_JUDGED_BAND
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.guard import Guard
from micmesh.dsp.tracking.places import PlaceFinder
from micmesh.dsp.tracking.nets import load_weights
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.protocol import grouping
from micmesh.protocol.plan import Group,Plan
from micmesh.protocol.send_schedule import by_rank
from scipy import signal
B=1024
def one(a):
    name,mode=a; _,sc=scene(name); r=SketchedRoom.load(f'scratch/dev/{name}.npz'); S=int(os.environ.get('S',1150)); K=r.in_turn.shape[1]; N=len(r.nodes_m)
    import micmesh.dsp.tracking.track as TK
    pf=PlaceFinder(count(1).__next__,load_weights()); groups=(); plans={}; last=0; exec(os.environ.get('PATCH',''))
    X=np.stack([sc.mic(n,0,(S+2)*B) for n in range(N)]); sep=Separator(); guards={}; frames=defaultdict(dict); cur=None
    from micmesh.dsp.tracking.sketch import sketch
    for s in range(S):
        for n,d in enumerate(sketch(X[:,s*B:(s+1)*B])): pf.add(n,s,d)
        if (s+1)%4==0 and s>=7:
            pf.refresh(s+1); kn={g.stream:g for g in groups}; g=tuple(kn.get(t,Group(t,0,(),None)) for t in pf.places)
            sit=grouping.Situation({t:p.scores for t,p in pf.places.items()},{*range(N)}-pf.faulty,{(x.stream,x.standby) for x in g if x.standby is not None})
            g=tuple(x for x in grouping.mend((grouping.improve if s>last+94 else grouping.follow)(g,sit),sit) if x.nodes)
            if g!=groups: groups,last=g,s
            paths={x.stream:dict(paths_in(pf.snapshot(x.stream))) for x in groups}
            if 'boost' in mode: paths={k:{n:(d,float(np.clip(v*1.5,-.6,.6))) for n,(d,v) in p.items()} for k,p in paths.items()}
            plans[s+6]=groups,paths,set(pf.news.moved)
        if s in plans and plans[s][0]:
            cur,paths,moved=plans[s]
            for t in moved: sep.forget(t)
            refs={g.stream:(g.reference,0) for g in cur}; ch=[(n,0) for n in by_rank(Plan(0,0,0,cur))][:24]; sep.arrange(ch,refs,refs); sep.aim(paths)
        if not cur: continue
        es=sep.push({c:X[c[0],s*B:(s+1)*B] for c in ch},{})
        for t,e in es.items():
            if e.reference is None: continue
            g=guards.setdefault(t,Guard(1.0)).decide(e); frames[t][s-1]=(refs[t][0],e.voice,g.samples if g.samples is not None else np.zeros(B,'f4'),e.active,g.filtered)
    bp=lambda x:signal.sosfiltfilt(_JUDGED_BAND,x); cache={}
    def img(k,n):
        if (k,n) not in cache: cache[k,n]=bp(np.roll(sc.image(k,n,0,S*B),LAG)).reshape(S,B)
        return cache[k,n]
    from micmesh.dsp.codec.framing import passthrough_frame
    x=np.zeros(2*B,'f4'); x[900]=1; LAG=int(np.abs(passthrough_frame(x[:B],x[B:])).argmax())-900
    votes={t:sum((r.in_turn[s]*f[3]*min(1,(f[1]**2).sum()/(r.images[s,:,f[0]].sum()+1e-9))*r.images[s,:,f[0]]/(r.images[s,:,f[0]].sum()+1e-12) for s,f in fs.items()),np.zeros(K)) for t,fs in frames.items()}
    own={t:int(v.argmax()) for t,v in votes.items()}; G=[]; act=[];one_mic=[]
    sig={}
    for t,fs in frames.items():
        o=np.zeros((2,S,B),'f4')
        for s,f in fs.items(): o[0,s],o[1,s]=f[1],f[2]
        sig[t]=bp(o.reshape(2,-1)).reshape(2,S,B)
    for k in range(K):
        sl=np.flatnonzero(r.in_turn[:S-2,k])[78:]
        if len(sl)<40: continue
        ts=[t for t in own if own[t]==k]; Y=np.zeros((2,len(sl),B)); I=np.zeros((len(sl),B)); bestn=(r.images[sl,k].sum(0)/r.rests[sl,k].sum(0)).argmax()
        for i,s in enumerate(sl):
            c=[t for t in ts if s in frames[t]]
            if c: t=max(c,key=lambda t:frames[t][s][3]); Y[:,i]=sig[t][:,s]; I[i]=img(k,frames[t][s][0])[s]; act.append(frames[t][s][3]>.5); one_mic.append(not frames[t][s][4])
            else: I[i]=img(k,bestn)[s]; act.append(False)
        def si(y,x): a=(y*x).sum()/(x*x).sum(); return 10*np.log10(a*a*(x*x).sum()/(((y-a*x)**2).sum()+1e-20)+.1)
        best=10*np.log10(r.images[sl,k,bestn].sum()/r.rests[sl,k,bestn].sum()); G.append([si(Y[0],I)-best,si(Y[1],I)-best])
    if os.environ.get('TL'):
        desk=r.is_desk.argmax() if r.is_desk.any() else -1; L=['amp  '+''.join(str(a.argmax()) if a.any() else '.' for a in r.amplified[:S:2])]
        for t,fs in frames.items():
            row=''
            for s in range(0,S,2):
                f=fs.get(s); row+=' ' if not f else (',' if f[0]==desk else '.') if not f[2].any() else 'fFpP'[2*(not f[4])+(f[0]==desk)]
            L.append(f'{t:2}:{own[t]} '+row)
        print('\n'.join(l[:5]+l[5+a:5+a+190] for a in (0,190,380) for l in L+['']))
    g=np.mean(G,0); return f'{g[0]:5.1f} {g[1]:5.1f} act {np.mean(act):.2f} one {np.mean(one_mic):.2f} tr {len(own)}/{len(set(own.values()))}/{K}'
if __name__=='__main__':
  with mp.Pool(4) as p:
    for m in sys.argv[1].split('+'): print(f'{m:8}',*p.map(one,[(n,m) for n in sys.argv[2:]],1),sep=' | ',flush=True)
