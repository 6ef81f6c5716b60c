"""Replays stored rooms with different signals at each head: danse_forms.py GLOB FORM[:w=FILE][:ap=REACH,DELAY,BINS] ..."""
import sys,json,time,pickle
from pathlib import Path
from collections import defaultdict
from multiprocessing import get_context
import numpy as np
from micmesh.dsp import danse, codec
from micmesh.dsp.guard import Guard
from micmesh.dsp.mwf import separator as sp
from micmesh.dsp.mwf.network import Network, load_weights, trained_weights
from micmesh.dsp.primitives.units import *
from micmesh.lab.training.filter import episode as ep
from micmesh.lab.training.filter.example import Example,_frames,_in_band
def run(job):
    room,name=job; out=Path('res')/f'{room.name}@{name.replace("/","_")}.json'; out.parent.mkdir(exist_ok=True)
    if out.exists(): return json.loads(out.read_text())
    form,*ch=name.split(':'); o=dict(c.split('=') for c in ch); ex=Example(room); t0=time.process_time()
    W=dict(trained_weights())|(load_weights(Path(o['w'])) if 'w' in o else {})
    if 'ap' in o: ep.GROUP_APERTURE=sp.GROUP_APERTURE=danse.Aperture(*map(int,o['ap'].split(',')))
    if 'relax' in o: danse._RELAXATION=float(o['relax'])
    if 'load' in o: danse._LOADING=float(o['load'])
    if 'keep' in o: danse._FORGETTING_FACTOR=float(o['keep'])
    if form=='refs': danse._FRAMES_PER_UPDATE=1<<30; danse.DanseFusion.learn=lambda *a:0
    it=ex.energies.in_turn; scored=it&(np.cumsum(it,1)>78); E=ex.energies
    best=((E.image*scored[:,None]).sum(2)/((E.noise*scored[:,None]).sum(2)+1e-12)).max(1)
    c=ep.Conditions(loss=0,raw_share=1); rnd=np.random.default_rng(0); radio=ep._Radio(ex,c,rnd); gs=ep._GroupSignals(ex,c,rnd)
    heads,guards,tracks,moves={},defaultdict(lambda:Guard(1.0)),[],{}
    snd=np.zeros((3,len(it),ex.slots*BLOCK),np.float32); has=np.zeros_like(it); res=defaultdict(list); miss=chk=0
    top=np.argsort(-scored.sum(1))[:3]
    for slot in range(2,ex.slots-1):
        if slot in ex.tracks:
            tracks=ex.tracks[slot]; mine=[t for t in tracks if t.talker in top and not t.is_spare]
            heads={t.stream:heads.get(t.stream) or sp.Separator(Network(W)) for t in mine}
            for own in mine:
                h=heads[own.stream]
                for t in tracks:
                    if moves.get(t.stream,t.moves)!=t.moves: h.forget(t.stream)
                chs=ep._channels(tracks,own.nodes,24,1); refs={t.stream:(t.nodes[0],0 if t is own or form=='all' else -1) for t in tracks}
                h.arrange([x for x in chs if form=='all' or x[0] in own.nodes],refs,[own.stream]); h.aim({t.stream:t.paths for t in tracks})
            moves={t.stream:t.moves for t in tracks}
        if not tracks: continue
        b=radio.blocks(ep._channels(tracks,tracks[0].nodes,24,1),tracks,slot)
        if form!='all':
            b|=gs.blocks(tracks,b,slot)
            pass
        span=slice((slot-1)*BLOCK+FRAME_OFFSET,slot*BLOCK+FRAME_OFFSET)
        for t in mine:
            e=heads[t.stream].push(b,{})[t.stream]
            if e.reference is None: continue
            d=guards[t.stream].decide(e)
            snd[0,t.talker,span]=ex.image_window(t.talker,t.nodes[0],slot)[FRAME_OFFSET:][:BLOCK]
            snd[1,t.talker,span],snd[2,t.talker,span],has[t.talker,slot-1]=e.voice,0 if d.samples is None else d.samples,True
    g=[]
    for k,fr in enumerate(has&scored):
        if fr.sum()>40:
            im,*vs=(_frames(_in_band(x))[fr[:ex.slots-1]] for x in snd[:,k])
            g.append([10*np.log10(np.square(im).sum()/np.square(v-im).sum()/best[k]) for v in vs])
    "w=" in name and "recep" in room.name and print(room.name,np.round(g,1).tolist())
    r=[*map(float,np.mean(g,0)),time.process_time()-t0,{k:round(float(np.median(v)),2) for k,v in res.items() if k in(1,2,4,8,12,16)}]; out.write_text(json.dumps(r)); return r
rooms=[r for r in sorted(Path('rooms').glob(sys.argv[1])) if Example.is_in(r)]; base=None
with get_context('fork').Pool(8,maxtasksperchild=1) as p:
    allr=p.imap(run,[(r,n) for n in sys.argv[2:] for r in rooms])
    for n in sys.argv[2:]:
        R=[next(allr) for _ in rooms]; a=np.array([r[:3] for r in R]); base=a if base is None else base; d=a-base
        print(n,len(a),a.mean(0).round(2),'diff',d.mean(0)[:2].round(2),'+-',(d.std(0)[:2]/len(a)**.5).round(2),d[:,0].round(1),d[:,1].round(1),flush=True)
