# ruff: noqa
# fmt: off
# mypy: ignore-errors
from light import *; import glob,multiprocessing as mp
def one(f):
    d=dict(np.load(f)); o=choose(d); T=d['turn'].shape[1]; log=d['log']; holder=np.zeros(T); hat=np.full(T,-99); heard={t:np.full(T,-999) for t in set(d['track'])}
    for s,t,a,m,*_ in log:
        s=int(s)+2
        if t in heard: heard[t][s:]=s
        if a>.5: holder[s:]=t; hat[s:]=s
    sl=d['slot']; age=sl-np.array([heard[t][s] for t,s in zip(d['track'],sl)]); other=(holder[sl]!=d['track'])&(sl-hat[sl]<8)
    run=np.zeros(len(o)); c={}
    for i,(t,a) in enumerate(zip(d['track'],d['act'])): q,n=c.get(t,(99,0)); q=0 if a>.5 else q+1; n=0 if q>8 else n+1; c[t]=q,n; run[i]=n
    foreign=np.exp(d['le'][:,2].astype('f4')-d['le'][:,1])
    R={'none':mark(d,o)}
    for n,m in {'other&age>8':other&(age>8),'+run>16':other&(age>8)&(run>16),'+run>24':other&(age>8)&(run>24),'age>24 run>24':(age>24)&(run>24),'age4 run16 pass':other&(age>=4)&(run>16)&(o==2),'age4 run16 act<.9':other&(age>=4)&(run>16)&(d['act']<.9),'other act<.5':other&(age>=4)&(d['act']<.5),'other act<.5 loud':other&(age>=4)&(d['act']<.5)&(d['en']>.1),'other act<.1':other&(d['act']<.1),'act<.1 pass':(d['act']<.1)&(o==2)&(d['en']>.1),'pass foreign':(o==2)&(foreign>1)}.items(): R[n]=mark(d,np.where(m&~d['els'],1,o))
    inturn=d['turn'][d['own'].clip(0),sl]; R['oracle']=mark(d,np.where(inturn|(d['own']<0),o,1))
    return R
for pat in sys.argv[1:]:
    R=mp.Pool(4).map(one,sorted(glob.glob(f'light/{pat}*')))
    for n in R[0]: print(pat,f'{n:20}',*(f'{k} {np.mean([r[n][k] for r in R]):5.1f}' for k in('gain','miss','intr','lost','ghosts')),np.median([r[n]['miss'] for r in R]))
