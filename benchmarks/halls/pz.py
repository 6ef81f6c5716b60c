# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,pickle; from sim import *
from micmesh.dsp.tracking.sketch import *
from micmesh.dsp.tracking.levels import *
from micmesh.dsp.tracking import detection as D, precursor as PR
from micmesh.dsp.tracking.gcc_phat import *
from scipy.ndimage import maximum_filter1d as mf
def room(name):
    r=Room(name); f=H/f'pl_{r.name}.pk'
    if not f.exists():
        s=Sim(r); s.filtering=False; T=r.T; r.T=400; s.run(); r.T=T; pickle.dump(s.finder._loudspeakers.paths,open(f,'wb'))
    L=pickle.load(open(f,'rb')); sk=r.sk; S=unpack(sk,np.ones(sk.shape[:2],bool)); X=S.phasors.copy(); lev=S.levels_db
    floor=np.quantile(lev,.02,axis=0); W=Window(S,floor,None,None).weights()
    if r.desk is not None: X[:,:,r.desk]=0
    beam,levels=D.steer(X,L); beam=beam*D._by_bin(D._by_cell(W).max(2)); res=D._without(X,L,levels); ov=PR._overlaps(L); on=ov[0]>0
    unit=lambda b:b/(abs(b)+1e-9); raw=(X@(steering(-L.delays)*L.strengths)[:,:,None])[:,:,0]; amp=r.amp.any(0); n1=(L.strengths**2).sum()
    sh=lambda raw,n:abs(raw)**2/(abs(raw)**2+3*n); aud=W.mean(2); b1=unit(raw)*sh(raw,n1)
    def finger(b,late=0):
        c=np.einsum('bsn,bs->bn',X[:,amp],np.roll(b,late,1)[:,amp].conj())/(abs(b[:,amp])**2).sum(1)[:,None]
        if late: return c
        cur=np.fft.ifft(np.pad(c,((16,1024-208),(0,0))),axis=0); cur[on&(ov[0]>ov[1])]=0; return np.fft.fft(cur,axis=0)[16:208]
    h=finger(b1); raw2=np.einsum('bsn,bn->bs',X,h.conj()); n2=(abs(h)**2).sum(1)[:,None]; b2=unit(raw2)*sh(raw2,n2)
    resh=X-h[:,None]*b1[:,:,None]; res2=X-h[:,None]*(raw2/n2*np.maximum(1-n2/abs(raw2)**2,0))[:,:,None]
    Rm=np.einsum('bsn,bsm->bnm',X[:,amp],X[:,amp].conj(),optimize=True)/amp.sum(); ww,U=np.linalg.eigh(Rm); Wh=lambda k:(X-(X@U[:,:,-k:].conj()*(1-1/np.maximum(ww[:,None,-k:],1)))@U[:,:,-k:].transpose(0,2,1)).astype('c8')
    un=np.array([[ov[0],ov[1],0*ov[0]],[ov[1],0*ov[0],ov[0]]]); u=un[0]-un[1]*(un[0]*un[1]).sum(0); ov3=np.vstack([ov,0*ov[0]])
    lv=10**((lev-np.median(lev,0)[None])/20); lv=(lv/lv.mean(1,keepdims=True)).transpose(2,0,1)[BAND_OF_BIN]
    V={'now':(res*W,beam,ov3),'now u':(res*W,beam,u),'noW':(res,beam,ov3),'b1':(res,b1*aud,ov3),'b1noaud':(res,b1,ov3),'b1 raw':(X,b1*aud,ov3),'b1 h':(resh,b1*aud,ov3),'b1 h u':(resh,b1*aud,u),'b1 h2':(res2,b1*aud,ov3),'b2 h2':(res2,b2*aud,ov3),'b2 h2 u':(res2,b2*aud,u),'eig1':(Wh(1),b1*aud,ov3),'eig3':(Wh(3),b1*aud,ov3),'eig3b2':(Wh(3),b2*aud,ov3)}
    R={}; off=None
    for name,(x,b,o) in V.items():
      for n in (8,24):
        wins=[(i,int(r.amp[:,i+4].argmax())) for i in range(2,r.T-n-2,12) if r.amp[:,i:i+n].all(1).any()]; Z=[]
        for i,k in wins:
            cur=np.einsum('knl,kl->nl',[correlations(np.einsum('bsn,bs->bn',x[:,i:i+n],b[:,i+l:i+n+l].conj())) for l in(0,1,-1)],o); cur=cur/(np.linalg.norm(o,axis=0)+1e-9); Z.append(cur/(np.sqrt((cur[:,on]**2).mean(1,keepdims=True))+1e-9))
        def at(z,i,k):
            d=r.dist(k,i+n//2); m=np.argsort(d)[:5]; return (z[m[:,None],(np.arange(1024)+(d[m]*SAMPLES_PER_M).round().astype(int)[:,None])%1024]**2).sum(0)
        out=np.array([at(z,*w) for z,w in zip(Z,wins)]); off=off or np.median(out,0).argmax(); good=[]; sup=[]
        for z,(i,k) in zip(Z,wins):
            ex=z**2-9.6; s_,c,_=PR._anywhere(ex); dl,hh=peaks(z*(abs(wrapped(LAGS-c))<100)); w=(hh**2-9.6).clip(0); ok=abs(wrapped(dl-off-r.dist(k,i+n//2)*SAMPLES_PER_M))<4
            good.append(w[ok].sum()>.6*w.sum() and (w[ok]>0).sum()>1); sup.append(s_)
        good,sup=np.array(good),np.array(sup); R[name,n]=(np.log(np.median(out[:,off-1:off+2].max(1))),good.mean(),(good&(sup>30)).mean(),(~good&(sup>30)).mean())
    return R
if __name__=='__main__':
    import multiprocessing as mp
    R=mp.Pool(4).map(room,sys.argv[1:])
    for k in R[0]: m=np.mean([r[k] for r in R],0); print(f'{k[0]:10}{k[1]:3} z2 {np.exp(m[0]):4.0f} good {m[1]:.2f} >30 {m[2]:.2f} false {m[3]:.3f}',[round(float(r[k][2]),2) for r in R])
