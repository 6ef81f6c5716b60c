# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,numpy as np,multiprocessing as mp
from dataclasses import replace
sys.path.insert(0,'benchmarks/hearing')
from scene import scene
from micmesh.lab.replay.sketched_room import SketchedRoom,_JUDGED_BAND
from micmesh.dsp.mwf.separator import Separator
from micmesh.dsp.mwf import filter as F
from micmesh.dsp.guard import Guard
from micmesh.dsp.codec.framing import passthrough_frame
from scipy import signal
B=1024; PA=99
def one(a):
    name,mode=a; _,sc=scene(name); r=SketchedRoom.load(f'scratch/dev/{name}.npz'); S=1150; K=r.in_turn.shape[1]
    lat=next((int(m[3:]) for m in mode.split(',') if m.startswith('lat')),0)
    d=np.linalg.norm(r.nodes_m-r.mouths_m[0][:,None],axis=2); score=sc.mic_snr_db-5*np.log10(d+.1)
    refs=[]; nodes=[]
    for rank in range(24):
        k=rank%K; n=next(int(n) for n in np.argsort(-score[k]) if n not in nodes); nodes.append(n)
    refs=nodes[:K]; X=np.stack([sc.mic(n,0,(S+2)*B) for n in nodes]); ch=[(n,0) for n in nodes]
    h=np.load(sc.folder/'loudspeakers.npy')[:,0]; pa={n:(float(np.abs(h[n]).argmax()),0.3) for n in nodes}
    sep=Separator(); paths={}; known=[]; holder=None; out=np.zeros((2,K,S*B),'f4'); filt=np.zeros((K,S),bool); guards={k:Guard(1.0) for k in range(K)}
    mute=[]
    pw=sep.filter.network.powers
    def powers(f):
        c,a=pw(f); a=a.copy(); a[mute]=-12; return c,a
    sep.filter.network.powers=powers
    gs=sep.filter._guess
    def guess(*a):
        g=gs(*a); g[[0,2],np.array(mute,int)[:,None]]=1e-6; return g
    sep.filter._guess=guess
    for s in range(S):
        if s%4==0 and s>=10:
            for k in np.flatnonzero(r.in_turn[s-10]):
                k=int(k); dd=np.linalg.norm(r.nodes_m-r.mouths_m[s-10,k],axis=1)
                if k not in known and r.in_turn[:s-10,k].sum()>10: known.append(k)
                paths[k]={n:(float(dd[n]*46.65),float(min(.5,.3/dd[n]))) for n in nodes if dd[n]<3.2}
        hh=r.amplified[max(s-1-lat,0)].nonzero()[0]
        if len(hh) and hh[0] in known: holder=int(hh[0])
        tk={k:(refs[k],0) for k in known}; want=list(known); P=dict(paths)
        src='plain' not in mode and holder is not None
        if src:
            tk[PA]=(refs[holder],0); want.append(PA)
            if s%4==0 and r.amplified[s-10].any(): pa={n:(a+1e-3,b) for n,(a,b) in pa.items()}
            P[PA]=pa if 'mouthpath' not in mode else paths[holder]
        if not tk: continue
        old=sep._outputs.get(PA); sep.arrange(ch,tk,want); sep.aim(P)
        if old: sep._outputs[PA]=old
        mute[:]=[list(tk).index(holder)] if src and 'swap' in mode else []
        es=sep.push({c:X[i,s*B:(s+1)*B] for i,c in enumerate(ch)},{})
        for k in known:
            e=es[k]
            if src and k==holder: e=es[PA] if 'swap' in mode else replace(es[PA],voice=es[PA].voice+(e.voice if e.outlook and es[PA].outlook else 0))
            if e.reference is None: continue
            g=guards[k].decide(e); sl=slice((s-1)*B,s*B); out[0,k,sl]=e.voice; filt[k,s-1]=g.filtered or g.samples is None
            if g.samples is not None: out[1,k,sl]=g.samples
    G=[];miss=0;leak=[]
    bp=lambda x:signal.sosfiltfilt(_JUDGED_BAND,x)
    for k in range(K):
        it=r.in_turn[:S-2,k]; sl=np.flatnonzero(it)[78:]
        if len(sl)<40: continue
        im=bp(sc.image(k,refs[k],0,S*B)); o=bp(out[:,k])
        lag=np.argmax(signal.correlate(o[0],im,method='fft'))-(len(im)-1); o=np.roll(o,-lag,1).reshape(2,S,B); im=im.reshape(S,B)
        def si(y,x): a=(y*x).sum()/(x*x).sum(); return 10*np.log10(a*a*(x*x).sum()/(((y-a*x)**2).sum()+1e-20)+.1)
        best=10*np.log10((r.images[sl,k].sum(0)/r.rests[sl,k].sum(0)).max())
        G.append([si(o[0,sl],im[sl])-best,si(o[1,sl],im[sl])-best]); sl=np.flatnonzero(it)[25:]
        en=(im[sl]**2).sum(1); snr=en/((o[1,sl]-im[sl])**2).sum(1); bm=(r.images[sl,k]/r.rests[sl,k])[:,nodes].max(1)
        mut=~o[1,sl].any(1)|(np.abs(o[1,sl]).max(1)<1e-6); bm=np.where(mut,(r.images[sl,k]/r.rests[sl,k])[:,refs[k]],bm)
        miss+=((snr<bm/1.26)&filt[k,sl]&(en>en.mean()/100)).sum()
        rest=np.convolve(it,np.ones(9))[:S-2]==0; leak.append(10*np.log10((o[1,:S-2][rest]**2).mean()/(o[1,sl]**2).mean()+1e-6))
    g=np.mean(G,0); return f'{g[0]:5.1f} {g[1]:5.1f} m{miss:<4} l{np.mean(leak):.0f}'
if __name__=='__main__':
  with mp.Pool(4) as p:
    for m in sys.argv[1:]: print(f'{m:20}',*p.map(one,[(f'roving-{n}',m) for n in range(7100,7104)]),sep=' | ',flush=True)
