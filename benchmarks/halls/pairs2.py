# ruff: noqa
# fmt: off
# mypy: ignore-errors
import pickle; from sim import *
D=pickle.load(open('pairs.pk','rb')); D=[d for d in D if d[3] or d[4]>.3]; y=np.array([d[3] and d[4]<.5 for d in D]); amp=np.array([d[6] for d in D])>0
def feats(a,b):
    g=changes(b,a); w=a.strengths*b.strengths; o={'spread':-np.log1p(spread(g,b,a))}
    for t in (.7,1.5,3,5):
        k=np.exp(-(g/t)**2/2)*(w!=0); c=np.abs(w)*k; na,nb=a.strengths**2,b.strengths**2
        o[f'cos{t}']=c.sum()/np.sqrt(na.sum()*nb.sum()+1e-12); o[f'cosx{t}']=(c.sum()-c.max())/np.sqrt(na.sum()*nb.sum()+1e-12)
        sa,sb=abs(a.strengths),abs(b.strengths); o[f'share{t}']=max(k@sa/sa.sum(),k@sb/sb.sum()); o[f'both{t}']=(c.sum()-c.max())/(abs(w).sum()-c.max()+1e-3)
        o[f'sx{t}']=max((k@sa-(k*sa).max())/(sa.sum()-(k*sa).max()+1e-3),(k@sb-(k*sb).max())/(sb.sum()-(k*sb).max()+1e-3))
    return o
F=[feats(d[1],d[2])|{'net':d[5]} for d in D]; print(y.sum(),(~y).sum(),amp.mean(),sum(d[3] and d[4]>=.5 for d in D)); dist=np.array([d[4] for d in D]); gap=np.array([d[7] for d in D])
for k in F[0]:
    x=np.array([f[k] for f in F]); print(f'{k:8} same',np.quantile(x[y],[.01,.03,.1,.5]).round(2),'back',np.quantile(x[y&(gap>30)],[.03,.1,.3,.5]).round(2),'near',np.quantile(x[~y&(dist<2)],[.5,.9,.97,.99]).round(2),'far',np.quantile(x[~y&(dist>2)],[.5,.9,.99,.999]).round(2),'miss@1%',(x[y]<np.quantile(x[~y],.99)).mean().round(3),(x[y&(gap>30)]<np.quantile(x[~y],.99)).mean().round(3))
from scipy.optimize import minimize
for ks in (["net"],["net","both0.7"],["net","both1.5"],["net","cosx1.5"],["net","cosx0.7"],["net","both3"],["net","both1.5","both5"]):
  for nm,m in (('all',gap>=0),('back',gap>30)):
    X=np.array([[f[k] for k in ks]+[1] for f in F])[m]; t=2*y[m]-1; w=minimize(lambda w:np.logaddexp(0,-t*(X@w)).mean(),np.zeros(len(ks)+1)); print(ks,nm,w.x.round(2),round(w.fun,4))
