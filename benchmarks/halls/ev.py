# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,pickle; from sim import *
from micmesh.dsp.primitives.stft import analyse
from scipy.special import logit,expit
r=Room(sys.argv[1]); rec,log=pickle.load(open(H/'rec'/f'base_{r.name}.pk','rb'))
F=np.arange(24,600,1); w=2*np.pi*F/2048
ch=np.argsort(np.min([np.argsort(np.argsort(r.dist(k,0))) for k in range(r.K)],0),kind='stable')[:24]
L={s+2:h for s,h in log}; P={}; own={}
for s,h in log:
    for t,(p,*_) in h.items(): own.setdefault(t,np.zeros(r.K)); own[t]+=r.whose(p,s-4)
trk={}
for t in own:
    k=own[t].argmax()
    if k not in trk or own[t][k]>own[trk[k]][k]: trk[k]=t
act=np.zeros((r.K,r.T)); sil=np.full((r.K,r.T),-20.)
for sl,t,st,ref,e,_ in rec:
    for k in trk:
        if trk[k]==t and e.outlook: act[k,sl]=e.active; sil[k,sl]=e.outlook.margin_logits[1,0]
g=1/np.sqrt(np.square(r.mics[ch,:320000].astype('f4')).mean(1)); R=np.zeros((len(F),24,24),'c8'); Q=np.tile(np.eye(24,dtype='c8'),(len(F),1,1)); floor=None
Z={n:np.zeros((r.K,r.T)) for n in ['srp','srpw','ace','aceW','aceS','white']}; known=np.zeros((r.K,r.T),bool)
for s in range(1,r.T):
    for t,(p,*_) in L.get(s,{}).items(): P[t]=p
    X=analyse(r.mics[ch,(s-1)*B:(s+1)*B].astype('f4')*g[:,None])[:,F].T; lv=(abs(X)**2).mean(1); sm=np.convolve(lv,np.ones(17)/17,'same')
    floor=sm if floor is None else np.minimum(1.01*floor+1e-3*sm,sm); wt=lv/(lv+4*floor); Y=X/np.sqrt(lv+4*floor)[:,None]
    U=np.matvec(Q,Y); yy=np.vecdot(Y,U).real
    for k,t in trk.items():
        if t not in P: continue
        known[k,s-1]=1; d,st=P[t].delays[ch],P[t].strengths[ch]
        if not st.any(): continue
        A=(st*np.exp(-1j*w[:,None]*d)).astype('c8'); n=(st**2).sum(); cl=np.sqrt(max(n*n-(st**4).sum(),0))+.02
        z=(abs(np.vecdot(A,X/abs(X)))**2-n)/cl; Z['srp'][k,s-1]=z[:420].sum()/20; Z['srpw'][k,s-1]=(z*wt).sum()/np.sqrt((wt**2).sum()+10)
        z=(abs(np.vecdot(A,U/abs(U)))**2-n)/cl; Z['white'][k,s-1]=(z*wt).sum()/np.sqrt((wt**2).sum()+10)
        a=abs(np.vecdot(A,U))**2/np.vecdot(A,np.matvec(Q,A)).real/yy; z=-23*np.log1p(-a)-1
        Z['ace'][k,s-1]=z[:420].sum()/20; Z['aceW'][k,s-1]=(z*wt).sum()/np.sqrt((wt**2).sum()+10); Z['aceS'][k,s-1]=(z*wt)[:250].sum()/np.sqrt((wt[:250]**2).sum()+10)
    R=.998*R+Y[:,:,None]*Y[:,None].conj()
    if s%16==0: Q=np.linalg.inv(R+np.eye(24)*(.02*np.einsum('fii->f',R).real[:,None,None]/24+3)).astype('c8')
Z['act']=logit(act.clip(1e-6,1-1e-6)); Z['sil']=sil
e=np.array([r.E[0,k,r.dist(k,0).argmin()] for k in range(r.K)]); loud=e>.03*np.array([e[k][r.turn[k]].mean() for k in range(r.K)])[:,None]
pos=r.amp&loud&known; neg=~np.array([np.convolve(t,np.ones(9),'same')>0 for t in r.turn])&pos.any(0)&known
first=pos&(np.array([np.convolve(t,np.ones(6))[:r.T] for t in r.amp&loud])<=3)&(np.array([np.convolve(t,np.ones(40))[:r.T] for t in r.turn])<12)
for n,z in Z.items():
    o=f'{r.name} {n:6}'
    for zz in (z,np.apply_along_axis(lambda x:np.convolve(x,[1,.7,.4,.2])[:r.T],1,z)):
        m=zz-np.where(r.amp,zz,0).sum(0)
        o+=' |'+''.join(f' {100*(zz[pos]<np.quantile(zz[neg],q)).mean():5.1f}/{100*(zz[first]<np.quantile(zz[neg],q)).mean():3.0f}' for q in (.9,.99))+f' beats {100*(m[neg]>0).mean():4.1f}'
    print(o,np.median(z[pos]).round(1),np.median(z[neg]).round(1),z[neg].std().round(1))
