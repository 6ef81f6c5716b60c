# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,os,pickle,json,msgspec,numpy as np
from pathlib import Path
from itertools import count
from collections import deque
from micmesh.lab.scene.truth import Truth
from micmesh.dsp.mwf.desk import DeskFeed
from micmesh.dsp.guard import Guard
from micmesh.dsp.identity.segments import Segmenter
from micmesh.dsp.identity.talkers import Talkers
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.speaker.embedding import trained_net
from micmesh.dsp.tracking.places import PlaceFinder,Place,TrackNews
from micmesh.dsp.tracking.sketch import sketch
from micmesh.dsp.tracking.snapshot import paths_in
from micmesh.dsp.tracking.tdoa import *
from micmesh.protocol import grouping
from micmesh.protocol.plan import Group, Plan
from micmesh.protocol.send_schedule import by_rank
from micmesh.lab.check.signals import in_band
H=Path(os.environ.get('HALLS','scratch')); B=1024
class Room:
    def __init__(s,name):
        d=H/'rooms'/name; s.name=name; s.truth=t=msgspec.json.decode((d/'truth.json').read_bytes(),type=Truth)
        s.K,s.N,s.T=t.room.talkers,t.room.nodes,t.samples//B
        if (d/'sk.npy').exists(): s.sk=np.load(d/'sk.npy')
        if (d/'E.npy').exists(): s.mics=np.load(d/'mics.npy',mmap_mode='r'); s.E=np.load(d/'E.npy'); s.images=np.memmap(d/'images.f2','f2','r',shape=(s.K,s.N,s.T*B))
        mid=np.arange(s.T)*B+B; s.turn=np.zeros((s.K,s.T),bool); s.amp=s.turn.copy()
        for u in t.turns:
            s.turn[u.talker]|=(mid>=u.start)&(mid<u.stop)
            if u.amplified: s.amp[u.talker]|=(mid>=u.start+u.handover)&(mid<u.stop)
        s.nodes=np.array(t.layout.nodes_m); s.desk=t.desk_node
        s.mouth=np.array([r.mouth_m(mid/16000) for r in t.routes])
        s.scored=s.turn&(s.turn.cumsum(1)*.064>5)&(np.arange(s.T)<s.T-16)
    def block(s,slot): return s.mics[:,slot*B:slot*B+B].astype('f4')/32767
    def dist(s,k,slot): return np.linalg.norm(s.nodes-s.mouth[k,min(slot,s.T-1)],axis=1)
    def true_paths(s,k,slot):
        d=s.dist(k,slot); st=np.clip(0.75/np.sqrt(1+(d/1.2)**2),0,1)*(d<4)
        if s.desk is not None: st[s.desk]=0
        return TdoaVector((d*SAMPLES_PER_M).astype('f4'),st.astype('f4'))
    def whose(s,p,slot):
        "per talker: weighted share of paths that agree with that mouth"
        out=[]
        for k in range(s.K):
            g=wrapped(p.delays-s.dist(k,slot)*SAMPLES_PER_M); w=p.strengths**2
            out.append(((np.abs(g[:,None]-g)<4)@w).max()/(w.sum()+1e-9))
        return np.array(out)
class Sim:
    LAG=3
    def __init__(s,room):
        s.r=room; ser=count(1); s.finder,s.talkers,s.sep=PlaceFinder(ser.__next__),Talkers(ser.__next__),Separator()
        s.groups=(); s.feed=DeskFeed(s.sep); s.regrouped=0; s.seg={}; s.rec=[]; s.queue=deque(); s.now=((),{},(),{}); s.log=[]; s.filtering=True
    def refresh(s,slot):
        f=s.finder; f.refresh(slot); s.talkers.follow(f.news); f.keep(s.talkers.seats)
        s.log.append((slot,{t:(f.tracker.confirmed[t].paths,f.tracker.confirmed[t].amplified,f.tracker.confirmed[t].has_mouth) for t in f.news.heard if t in f.tracker.confirmed}))
        tracks=[t for t in sorted(s.talkers.streams) if t in f.places]
        s.regroup(slot,{t:f.places[t].scores for t in tracks},f.faulty)
        return s.groups,{t:paths_in(f.snapshot(t)) for t in tracks},f.news.moved,{}
    def streams(s): return {t:(k.last_stream,k.first_stream) for t,k in s.talkers.speakers.items()},s.talkers.doubts
    def regroup(s,slot,scores,faulty=frozenset()):
        known={g.track:g for g in grouping.without_desk(s.groups)}; groups=tuple(known.get(t,Group(t,0,(),None,track=t)) for t in scores)
        sit=grouping.Situation(scores,{*range(s.r.N)}-faulty-{s.finder.desk},{(g.stream,g.standby) for g in groups if g.standby is not None})
        rev=grouping.improve if slot>=s.regrouped+94 else grouping.follow
        groups=tuple(g for g in grouping.mend(rev(groups,sit),sit) if g.nodes)
        groups=grouping.with_desk(groups,s.finder.desk,s.finder.holder)
        if groups!=s.groups: s.groups,s.regrouped=groups,slot
    def arrange(s):
        groups,paths,moved,_=s.now
        for t in moved: s.sep.forget(t)
        refs={g.track:(g.room_reference,0) for g in groups}; pl=Plan(0,0,0,groups); s.feed.arrange(*pl.feed)
        s.sep.arrange([(n,0) for n in by_rank(pl) if n!=pl.feed[0]][:24],refs,refs); s.sep.aim(paths)
        s.seg={t:s.seg.get(t) or Segmenter(trained_net()) for t in refs}
    def push(s,slot,blocks): b={(n,0):b for n,b in enumerate(blocks)}; return s.feed.push(b,{})
    def run(s):
        rng=np.random.default_rng(0); s.sep_slot=0
        for slot in range(s.r.T):
            blocks=s.r.block(slot) if s.filtering else None; s.slot=slot
            if s.finder:
                if slot%4==0: ok=rng.random(s.r.N)>.025
                for n,d in enumerate(sketch(blocks) if s.filtering else map(bytes,s.r.sk[slot])):
                    if ok[n] or slot<8: s.finder.add(n,slot,d)
            if (slot+1)%4==0 and slot>=7: s.queue.append((slot+s.LAG,s.refresh(slot+1)))
            if s.queue and s.queue[0][0]<=slot:
                s.now=s.queue.popleft()[1]
                if s.filtering: s.arrange()
                s.told=s.streams()
            if not s.now[0] or not s.filtering: continue
            est=s.push(slot,blocks); streams,doubts=s.told
            for g in s.now[0]:
                e=est[g.track]; st=streams.get(g.track)
                if s.talkers:
                    s.seg[g.track].push(slot-1,e.voice,e.active)
                    if seg:=s.seg[g.track].take(): s.talkers.hear(g.track,seg)
                els=bool(st) and any(s.sep.speaking_chance(t)>.1 for d,t in doubts if d==st[0])
                s.rec.append((slot-1,g.track,st and st[0],g.reference,e,els))
        return s
def guarded(rec,caution=1,silent=False,make=None):
    gs={}; out=[]
    for slot,track,st,ref,e,els in rec:
        g=gs.get(track) or gs.setdefault(track,(make or Guard)(caution,silent))
        d=g.decide(e,els) if e.reference is not None else None
        out.append((slot,track,st,ref,None if d is None else d.samples,[c[0] for c in e.channels] if d and d.filtered else [ref]))
    return out
def si(p,e,i): x=p*p/(i+1e-20); return max(10*np.log10(x/(e-x+1e-20)+1e-20),-10)
def sums(r,out,by=2):
    S={}
    for o in out:
        if o[by]: S.setdefault(o[by],[]).append(o)
    R={}
    for st,os_ in S.items():
        sl=np.array([o[0] for o in os_]); refs=np.array([o[3] for o in os_])
        y=in_band(np.concatenate([np.zeros(B,'f4') if o[4] is None else o[4] for o in os_])[None])[0].reshape(-1,B)
        P=np.zeros((r.K,r.T)); I=P.copy(); e=np.zeros(r.T); e[sl]=(y*y).sum(1); on=np.zeros(r.T,bool); on[sl]=1
        for k in range(r.K):
            I[k,sl]=r.E[0,k,refs,sl]
            for j in np.flatnonzero((I[k,sl]>0)&(e[sl]>0)): P[k,sl[j]]=y[j]@r.images[k,refs[j],sl[j]*B+512:sl[j]*B+512+B].astype('f4')/1000
        sh=np.maximum(P.sum(1),0)**2/(I.sum(1)*e.sum()+1e-30); k=int(sh.argmax())
        R[st]=dict(P=P,I=I,e=e,on=on,k=k if sh[k]>1/3 else None,near=k,share=sh[k],os=os_,refs=refs,sl=sl)
    return R
def score(r,out,by=2,R=None):
    R=R or sums(r,out,by); gains=[]; miss=0; intr=0; lost=[0,0]; ghosts=sum(v['k'] is None and v['e'].sum()>0 for v in R.values()); det={}
    for k in range(r.K):
        sc=r.scored[k]; snr=r.E[0,k][:,sc if sc.any() else r.turn[k]].sum(1)/(r.E[1,k][:,sc if sc.any() else r.turn[k]].sum(1)+1e-20); b=snr.argmax()
        P,e,I,got=np.zeros(r.T),np.zeros(r.T),r.E[0,k,b].copy(),np.zeros(r.T,bool)
        mine=sorted((v for v in R.values() if v['k']==k),key=lambda v:-v['P'][k].sum()/(v['I'][k].sum()+1e-20))
        for v in mine:
            m=v['on']&~got; ghosts+=(v['on']&got).sum()>31; P[m],e[m],I[m]=v['P'][k][m],v['e'][m],v['I'][k][m]; got|=m
            mean=r.E[0,k][:,r.turn[k]].mean(1)
            for slot,_,_,ref,y,named in v['os']:
                i=v['I'][k,slot]
                if r.turn[k,slot] and i>.01*mean[ref] and (y is None or len(named)>1):
                    miss+= i/(v['e'][slot]+i-2*v['P'][k,slot]+1e-20) < .794*(r.E[0,k,named,slot]/(r.E[1,k,named,slot]+1e-20)).max()
        if r.turn[k].any():
            loud=r.turn[k]&(I>.2*I[r.turn[k]].mean()); lost[0]+=(loud&(e+I-2*P>.7*I)).sum(); lost[1]+=loud.sum()
        if sc.sum()*.064>=5:
            gains.append(si(P[sc].sum(),e[sc].sum(),I[sc].sum())-max(10*np.log10(snr[b]),-10)); det[k]=(round(gains[-1],1),round(10*np.log10(snr[b])))
    for v in R.values():
        k=v['near']; usual=np.mean(v['I'][k][r.turn[k]&v['on']]) if (r.turn[k]&v['on']).any() else v['e'].mean()
        intr+=((v['e']>.03*usual)&(v['I'][k]<.1*v['e'])).sum()*.064
    return dict(gain=float(np.mean(gains)),miss=int(miss),intr=float(intr),lost=100*lost[0]/lost[1],ghosts=int(ghosts),streams=len(R),det={k:tuple(map(float,v)) for k,v in det.items()})
def timeline(r,R,a=0,b=None,step=4):
    b=b or r.T; idx=range(a,b-step+1,step)
    for k in range(r.K): print(f'T{k}       ',''.join('#' if r.amp[k,i+step//2] else '-' if r.turn[k,i+step//2] else ' ' for i in idx))
    for st,v in sorted(R.items(),key=lambda x:x[1]['near']):
        us=np.quantile(v['e'][v['e']>0],.8) if v['e'].any() else 1; row=''
        for i in idx:
            w=slice(i,i+step); e=v['e'][w].sum(); x=np.maximum(v['P'][:,w].sum(1),0)**2/(v['I'][:,w].sum(1)+1e-20)
            row+=' ' if not v['on'][i] else '.' if e<.05*us*step else str(x.argmax()) if x.max()>.4*e else '?'
        print(f"s{st:<3}{str(v['k'])[0]} {v['share']:.1f}",row)
