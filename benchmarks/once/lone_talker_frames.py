import pickle,glob,numpy as np
rows=[]
for f in sorted(glob.glob('83*.pk')):
    fr,ev,er,ei,opt,act,ref,bm=pickle.load(open(f,'rb')); eg=np.choose(opt,[ev,ei,er]); g=lambda e:10*np.log10(eg.sum()/e.sum())
    eb=ei/bm; ok=ev<eb*1.26; lead=10*np.log10(er/eb); p=opt==2; chk=ei>.01*ei.mean()
    r=[g(ev),g(np.where(ok|~chk,ev,np.minimum(er,ei+er*(ei>er*1.26)))),g(np.where(p&(lead>6),eb,eg)),g(np.where(p&(lead>10),eb,eg)),g(np.where(p&(lead>3),eb,eg)),100*(p&(lead>6)&chk).mean(),100*(~ok&chk).sum()/chk.sum(),np.median(lead[chk]),np.median(10*np.log10(er/ev)[chk]), np.sort(eg)[::-1][:len(eg)//20].sum()/eg.sum()]
    rows.append(r); print(f[:10],np.round(r,1))
    w=np.argsort(-ev)[:6]; sw=np.append(False,np.diff(ref)!=0)
    print('     ',[(fr[i],int(sw[i]),round(float(ev[i]/ev.sum()),2),round(float(10*np.log10(er[i]/ev[i]))),round(float(lead[i])),round(float(act[i]),1)) for i in w])
print('ung, truthguard, swap6, swap10, swap3, %swap6, %miss, lead, improvement, top5');print(np.mean(rows,0).round(1))
