# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""go.py VARIANT ROOM [tag]"""
import sys,pickle,json,time,os; from light import *; import variants
from trk import setp; setp(os.environ.get("P",""))
v,name=sys.argv[1:3]; tag=sys.argv[3] if len(sys.argv)>3 else v; t=time.time(); r=Room(name); s=getattr(variants,v)(r).run()
if os.environ.get('KEEP'): (H/'rec').mkdir(exist_ok=True); pickle.dump((s.rec,s.log),open(H/'rec'/f'{tag}_{name}.pk','wb'))
d=reduce(r,s.rec,s.log); d["fed"]=.1*(v in("d2","d3")); save(d,tag,name)
res={n:mark(d,choose(d,*a)) for n,a in dict(open=(1,False),silent=(1,True),bare=(0,True)).items()}
print(json.dumps(dict(tag=tag,room=name,s=round(time.time()-t),**res)),flush=True)
