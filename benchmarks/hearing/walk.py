# ruff: noqa
# fmt: off
# mypy: ignore-errors
import os,sys
from tests.node.test_places import *
from micmesh.dsp.tracking import detection as D, tracker as T
from micmesh.dsp.tracking.gcc_phat import LAGS
out=[]
for seed in range(10):
    tr=new_tracker(); exec(os.environ.get('PATCH',''))
    r=np.random.default_rng(seed); a,b=((0,1),(4,2)) if seed==0 else ((0.,r.uniform(0,3)),(r.uniform(2.5,4),r.uniform(0,3)))
    room=ToyRoom(11,seed); room.talk(.5,3,a,voice=seed%4); room.talk(3,9,a,to=b,voice=seed%4); room.talk(9,11,b,voice=seed%4)
    out.append(len(set().union(*room.feed(tr,0,11))))
print(out,sum(out),os.environ.get('PATCH',''))
