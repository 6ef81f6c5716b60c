# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,os,numpy as np,torch
from pathlib import Path
from torch import distributed
from micmesh.lab.training.tracking.rooms import is_held_out
if __name__=='__main__':
  what,folder,out,steps=sys.argv[1:5]
  files=sorted(Path(folder).glob('*.npz'))
  if what!='det': files=[f for f in files if is_held_out(int(f.stem))]
  if 'WORLD_SIZE' in os.environ:
      distributed.init_process_group('gloo'); files=[f for i,f in enumerate(files) if (i//(2 if what=='det' else 1))%int(os.environ['LW'])==int(os.environ['LR'])]
  torch.set_flush_denormal(True)
  held=[f for f in files if is_held_out(int(f.stem.split('-')[0]))]
  if what=='det':
      from micmesh.lab.training.tracking import detector
      w=detector.train([f for f in files if f not in held],int(steps))
  else:
      from micmesh.lab.training.tracking import association
      from micmesh.dsp.tracking.nets import load_weights
      w=dict(load_weights(Path(what))); w|=association.train(held,w,2,int(steps))
  if os.environ.get('LR','0')=='0': np.savez_compressed(out,**{k:v.astype(np.float16) for k,v in w.items()})
