# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,os,subprocess as sp,shutil,time,glob,tempfile
from pathlib import Path
from concurrent.futures import ThreadPoolExecutor as T
out,jobs,*names=sys.argv[1:]; S=Path('sound'); Path(out).mkdir(parents=True,exist_ok=True)
D=os.environ.get('DEV',str(Path(__file__).parent/'dev')); env=os.environ|{'MICMESH_JOBS':'1'}
un=Path('/tmp/unseen-noises')
if not un.exists():
    un.mkdir()
    for a,b in dict(knock='footsteps',cup='alarm',typing='pouring',paper='alarm',cough='alarm',door='footsteps').items(): (un/a).symlink_to(S/'noises'/b)
def one(n):
    run=Path(os.environ.get('RUNS','scratch/runs'))/Path(out).name/n; shutil.rmtree(run,ignore_errors=True); t=time.time(); m=[sys.executable,'-m','micmesh']
    words=['--words'] if os.environ.get('WORDS') and n.split('-')[0] in os.environ['WORDS'].split(',') else []
    a=sp.run([*m,'run',f'{D}/{n}.toml','--virtual','--out',run,'--speech',S/os.environ.get('SPEECH','voices'),'--noises',un if 'noisy' in n else S/'noises'],env=env,capture_output=True,text=True); t1=time.time()
    b=sp.run([*m,'check',run,*words],env=env,capture_output=True,text=True)
    if (run/'report.json').exists(): shutil.copy(run/'report.json',f'{out}/{n}.json'); print(n,round(t1-t),round(time.time()-t1),flush=True)
    else: print(n,'FAILED',a.stderr[-600:],b.stderr[-600:],flush=True)
    if not os.environ.get('KEEP'): shutil.rmtree(run,ignore_errors=True)
list(T(int(jobs)).map(one,names)); print('done')
