# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""Renders a room and keeps mics, images, energies, sketches in a compact folder."""
import sys,shutil,pickle,os,numpy as np
from pathlib import Path
from scipy import signal
import rooms
from micmesh.lab.scene import Scene
from micmesh.dsp.primitives.units import BLOCK,FRAME_OFFSET
from micmesh.dsp.tracking.sketch import sketch
from micmesh.lab.check.signals import in_band
ROOT=Path(os.environ.get('HALLS','scratch'))/'rooms'
def prep(name):
    out=ROOT/name
    if (out/'done').exists(): return
    f=rooms.folder(name); s=Scene.load(f); out.mkdir(parents=True,exist_ok=True)
    N,K,T=s.room.nodes,s.room.talkers,s.samples//BLOCK; n=T*BLOCK
    mics=np.array([s.mic(i,0,n) for i in range(N)]); np.save(out/'mics.npy',(mics*32767).round().clip(-32767,32767).astype('i2'))
    band=np.array([in_band(m[None])[0] for m in mics])
    fr=lambda x: np.square(np.roll(x,-FRAME_OFFSET)).reshape(T,BLOCK).sum(1)
    E=np.zeros((2,K,N,T),'f4')
    with open(out/'images.f2','wb') as fh:
        fh.truncate(K*N*n*2)
        for k in range(K):
            for i in range(N):
                raw=s.image(k,i,0,n); im=in_band(raw[None])[0]; E[0,k,i]=fr(im); E[1,k,i]=fr(band[i]-im)
                on=np.abs(raw.reshape(T,BLOCK)).max(1)>1e-4; h=(im*1000).astype('f2')
                e=np.flatnonzero(np.diff(np.r_[0,on,0])).reshape(-1,2)
                for a,b in e: fh.seek(((k*N+i)*n+a*BLOCK)*2); fh.write(h[a*BLOCK:b*BLOCK].tobytes())
    np.save(out/'E.npy',E); shutil.copy(f/'truth.json',out); (out/'done').touch(); shutil.rmtree(f)
if __name__=='__main__': prep(sys.argv[1]); print(sys.argv[1],'ok',flush=True)
