# ruff: noqa
# fmt: off
# mypy: ignore-errors
"""A recording reduced to sums, so that policies replay in a second."""
import sys,pickle; from sim import *
from micmesh.dsp.guard.policy import Policy
from micmesh.dsp.mwf.estimate import Outlook
def reduce(r,rec,log):
    rec=[x for x in rec if x[4].reference is not None]; n=len(rec); c=lambda f,t='f4':np.array([f(x) for x in rec],t)
    d=dict(anoth=c(lambda x:x[4].is_anothers and not x[5],bool),slot=c(lambda x:x[0],int),track=c(lambda x:x[1],int),st=c(lambda x:x[2] or 0,int),ref=c(lambda x:x[3],int),els=c(lambda x:x[5],bool),act=c(lambda x:x[4].active),
      en=c(lambda x:x[4].reference@x[4].reference/x[4].usual_energy),has=c(lambda x:bool(x[4].outlook),bool),ml=c(lambda x:x[4].outlook.margin_logits if x[4].outlook else np.zeros((2,5)),'f2'),le=c(lambda x:x[4].outlook.log_errors if x[4].outlook else np.zeros(3),'f2'))
    P=np.zeros((n,3,r.K),'f4'); e=np.zeros((n,3),'f4'); I=r.E[0][:,d['ref'],d['slot']].T; snr=r.E[0]/(r.E[1]+1e-20)
    for t in set(d['track']):
        ix=np.flatnonzero(d['track']==t); y=np.array([in_band(np.concatenate([getattr(rec[i][4],w) for i in ix])[None])[0].reshape(-1,B) for w in('voice','reference')]); e[ix,::2]=(y*y).sum(2).T
        for j,k in zip(*np.nonzero(I[ix])):
            i=ix[j]; a=d['slot'][i]*B+512; P[i,::2,k]=y[:,j]@r.images[k,d['ref'][i],a:a+B].astype('f4')/1000
    mean=np.array([r.E[0,k][:,r.turn[k]].sum(1)/max(r.turn[k].sum(),1) for k in range(r.K)]); best=[]
    for k in range(r.K):
        sc=r.scored[k] if r.scored[k].any() else r.turn[k]; s=r.E[0,k][:,sc].sum(1)/(r.E[1,k][:,sc].sum(1)+1e-20); best.append((s.max(),r.E[0,k,s.argmax()]))
    d|=dict(P=P,e=e,I=I,refsnr=snr[:,d['ref'],d['slot']].T,top=np.array([snr[:,[c[0] for c in x[4].channels],x[0]].max(1) for x in rec]),checked=r.turn[:,d['slot']].T&(I>.01*mean[:,d['ref']].T),
        turn=r.turn,amp=r.amp,scored=r.scored,bsnr=np.array([b[0] for b in best]),bI=np.array([b[1] for b in best]),desk=-1 if r.desk is None else r.desk)
    d['log']=np.array([(s,t,a,m,r.whose(p,s-4).argmax(),r.whose(p,s-4).max()) for s,h in log for t,(p,a,m) in h.items()]).reshape(-1,6)
    return d
def choose(d,caution=1,silent=False,make=Policy):
    ps={}; o=np.zeros(len(d['slot']),int); ml,le=d['ml'].astype('f4'),d['le'].astype('f4')
    for i,(t,h,a,en,el) in enumerate(zip(*(d[k].tolist() for k in('track','has','act','en','els')))):
        p=ps.get(t) or ps.setdefault(t,make(caution,silent)); p.row=i; p.d=d; o[i]=p.choose(Outlook(ml[i],le[i]) if h else None,a,en,el)
        if d.get('fed') and d['ref'][i]==d['desk']: o[i]=2 if a>d['fed'] or (en<.03 and o[i]!=1) else 1
    if 'anoth' in d: o[d['anoth']]=1
    return o
def mark(d,o,by='st'):
    K,T=d['turn'].shape; n=np.arange(len(o)); P,e,I=d['P'][n,o],d['e'][n,o],d['I']; S=[]; ghosts=intr=0; m=[0,0]; gains={}; lost=[0,0]; ins=0; d['missed']=np.zeros(len(o),bool); d['own']=np.full(len(o),-1)
    for st in sorted(set(d[by].tolist())-{0}):
        ix=np.flatnonzero(d[by]==st); sh=np.maximum(P[ix].sum(0),0)**2/(I[ix].sum(0)*e[ix].sum()+1e-30); k=sh.argmax()
        it=d['turn'][k,d['slot'][ix]]; us=I[ix,k][it].mean() if it.any() else e[ix].mean()
        intr+=((e[ix]>.03*us)&(I[ix,k]<.1*e[ix])).sum()*.064
        if sh[k]<1/3: ghosts+=e[ix].sum()>0; continue
        S.append((k,-P[ix,k].sum()/(I[ix,k].sum()+1e-20),st,ix)); d['own'][ix]=k
        bad=d['checked'][ix,k]&(I[ix,k]/(e[ix]+I[ix,k]-2*P[ix,k]+1e-20)<.794*np.where(o[ix]==0,d['top'][ix,k],d['refsnr'][ix,k]))&(o[ix]<2); m[0]+=(bad&(o[ix]==0)).sum(); m[1]+=(bad&(o[ix]==1)).sum(); d['missed'][ix]=bad
    found=0
    for k in range(K):
        p,ee,ii,got=np.zeros(T),np.zeros(T),d['bI'][k].copy(),np.zeros(T,bool)
        for _,_,_,ix in sorted(s for s in S if s[0]==k):
            sl=d['slot'][ix]; ghosts+=got[sl].sum()>31; ix=ix[~got[sl]]; sl=d['slot'][ix]; p[sl],ee[sl],ii[sl],got[sl]=P[ix,k],e[ix],I[ix,k],True
        t,sc=d['turn'][k],d['scored'][k]
        if t.any(): loud=t&(ii>.2*ii[t].mean()); lost[0]+=(loud&(ee+ii-2*p>.7*ii)).sum(); lost[1]+=loud.sum()
        if sc.sum()*.064>=5: gains[k]=float(si(p[sc].sum(),ee[sc].sum(),ii[sc].sum())-max(10*np.log10(d['bsnr'][k]),-10))
    return dict(gain=float(np.mean([*gains.values()])),miss=int(sum(m)),mf=int(m[0]),intr=float(intr),lost=float(100*lost[0]/lost[1]),ghosts=int(ghosts),streams=len(set(d[by].tolist())-{0}),det={k:round(v,1) for k,v in gains.items()})
def save(d,tag,name):
    out=Path(H)/'light'; out.mkdir(exist_ok=True); np.savez_compressed(out/f'{tag}_{name}.npz',**d)
if __name__=='__main__':
    tag,name=Path(sys.argv[1]).stem.split('_'); save(reduce(Room(name),*pickle.load(open(sys.argv[1],'rb'))),tag,name)
