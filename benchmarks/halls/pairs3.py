# ruff: noqa
# fmt: off
# mypy: ignore-errors
import pickle; from sim import *
def ov(a,b,t): c=abs(a.strengths*b.strengths)*np.exp(-(changes(b,a)/t)**2/2); return (c.sum()-c.max())/np.sqrt((a.strengths**2).sum()*(b.strengths**2).sum())
A=pickle.load(open('pairs.pk','rb'))
for f in(True,False):
    D=[d for d in A if (d[5]>-1 or d[3]) and d[0].startswith('sp')==f]; y=np.array([d[3] for d in D]); x=np.array([ov(d[1],d[2],1.5) for d in D]); n=np.array([d[8] for d in D]); gap=np.array([d[7] for d in D])>30; net=np.array([d[5] for d in D]); ds=np.array([d[9] for d in D])
    for lo,hi in((0,1.5),(1.5,2.5),(2.5,3.5),(3.5,5),(5,99)):
        m=(n>=lo)&(n<hi); q=lambda v,k:np.quantile(v[k],[.02,.1,.5,.9]).round(2) if k.any() else ''
        print(f,lo,q(ds,m&y),(m&y).sum(),q(x,m&y),'back',(m&y&gap).sum(),q(x,m&y&gap),'net>1',(m&~y&(net>1)).sum(),q(x,m&~y&(net>1)))
