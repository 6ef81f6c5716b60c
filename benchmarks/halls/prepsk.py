# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,shutil,numpy as np,rooms
from prep import *
name=sys.argv[1]; out=ROOT/name; out.mkdir(exist_ok=True)
if (out/'mics.npy').exists(): m=np.load(out/'mics.npy').astype('f4')/32767
else:
    f=rooms.folder(name); s=Scene.load(f); m=np.array([s.mic(i,0,s.samples) for i in range(s.room.nodes)]); shutil.copy(f/'truth.json',out); shutil.rmtree(f)
np.save(out/'sk.npy',np.array([np.frombuffer(b''.join(sketch(m[:,i*BLOCK:i*BLOCK+BLOCK])),'u1').reshape(len(m),-1) for i in range(m.shape[1]//BLOCK)]))
