# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,glob,multiprocessing as mp; from light import *; from scipy.special import expit
import policies
def load(f):
    d=dict(np.load(f)); top=np.zeros((2,d['turn'].shape[1]))
    for s,a in zip(d['slot'].tolist(),d['act'].tolist()):
        if a>top[0,s]: top[:,s]=a,top[0,s]
        elif a>top[1,s]: top[1,s]=a
    d['other']=np.where(d['act']>=top[0,d['slot']],top[1,d['slot']],top[0,d['slot']]); return d
def one(f):
    d=load(f); return {n:mark(d,choose(d,1,False,p)) for n,p in policies.ALL.items()}
if __name__=='__main__':
    fs=sorted(glob.glob(f'scratch/light/{sys.argv[1]}.npz')); R=mp.Pool(4).map(one,fs); kind=[f.split('_')[1].split('-')[0] for f in fs]
    for n in R[0]:
        line=f'{n:14}'
        for k in sorted(set(kind)):
            a=lambda x:np.mean([r[n][x] for r,kk in zip(R,kind) if kk==k]); line+=f" | {k} {a('gain'):5.1f} m{a('miss'):5.1f} f{a('mf'):4.1f} i{a('intr'):5.1f} l{a('lost'):3.0f} g{a('ghosts'):3.1f}"
        print(line)
