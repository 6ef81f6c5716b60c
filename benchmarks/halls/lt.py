# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys; from light import *
d=dict(np.load(sys.argv[1])); o=choose(d,1,True); print(mark(d,o)); K,T=d['turn'].shape; n=np.arange(len(o)); P,e,I=d['P'][n,o],d['e'][n,o],d['I']
for a in range(0,T,940):
    idx=range(a,min(a+940,T)-3,4)
    for k in range(K): print(f'T{k}    ',''.join('#' if d['amp'][k,i+2] else '-' if d['turn'][k,i+2] else ' ' for i in idx).rstrip())
    for t in sorted(set(d['track'])):
        m=d['track']==t; row=''; us=np.quantile(e[m],.95); last=None; names=''
        for i in idx:
            w=np.flatnonzero(m&(d['slot']>=i)&(d['slot']<i+4)); ee=e[w].sum(); x=np.maximum(P[w].sum(0),0)**2/(I[w].sum(0)+1e-20)
            row+=' ' if not len(w) else '!' if d['missed'][w].any() else '.' if ee<=.1*us else str(x.argmax()) if x.max()>.4*ee else '?'
            if len(w) and d['st'][w[0]]!=last: last=d['st'][w[0]]; names+=f' {i//4-a//4}:s{last}'
        L={int(s):x for s,tt,*x in d['log'] if tt==t}
        tr=''.join(' ' if not (h:=L.get(i+8)) else 'L' if not h[1] else '?' if h[3]<.6 else ('abcdefghi' if h[0]<.5 else 'ABCDEFGHI')[int(h[2])] for i in idx)
        if row.strip(): print(f'k{t:<5}',row.rstrip(),names); print('      ',tr.rstrip())
    print()
