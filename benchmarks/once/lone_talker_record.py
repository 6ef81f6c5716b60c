import sys,json,time,pickle
from benchmarks.lone_talker import *
def f(p):
    a=Alone(Example(Path('rooms')/p.name)); sc=Scene.load(p.resolve()); c=Conditions(loss=0); ex=a.example
    guards=defaultdict(lambda:Guard(1.0)); D={}
    for est,l in play(ex,Separator(),c,range(min(ex.tracks),ex.slots-1),np.random.default_rng(0)):
        for t in l.tracks:
            if t.talker==a.talker and not t.is_spare and (e:=est[t.stream]).reference is not None:
                d=guards[t.stream].decide(e)
                if l.frame in a.references: D[l.frame]=(e.voice,e.reference,ex.image_window(a.talker,t.nodes[0],l.frame+1)[FRAME_OFFSET:][:BLOCK],0 if d.filtered else 1 if d.samples is None else 2,e.active,t.nodes[0])
    fr=[*D]; v,r,im,opt,act,ref=map(np.array,zip(*D.values())); ib=lambda x:in_band(x.ravel()).reshape(x.shape); en=lambda x:np.square(ib(x)).sum(1)
    ev,er,ei=en(v-im),en(r-im),en(im); g=lambda e:round(float(10*np.log10(ei.sum()/e.sum()/a.best_snr)),1)
    eg=np.choose(opt,[ev,ei,er]); E=ex.energies; bm=(E.image[a.talker][:,fr]/E.noise[a.talker][:,fr]).max(0)
    top=np.sort(ev)[::-1].cumsum()/ev.sum(); S=np.square(abs(np.fft.rfft(ib(v-im)*np.hanning(BLOCK)))).sum(0); S=np.add.reduceat(S,[0,13,26,51,102,200])/S.sum()
    o=helped(a,sc,a.senders,coded=True)
    print(p.name,'ref',g(er),'ung',g(ev),'guard',g(eg),'opt',np.bincount(opt,minlength=3),'errshare',(np.bincount(opt,eg,3)/eg.sum()).round(2),'top5%',top[len(top)//20].round(2),'trimmed',g(np.minimum(ev,np.quantile(ev,.95))),'bands',S.round(2),'refs',dict(Counter(ref.tolist())),'oracle',np.round([*o.values()],1),flush=True)
    pickle.dump((fr,ev,er,ei,opt,act,ref,bm),open(f'{p.name}.pk','wb'))
with multiprocessing.get_context('fork').Pool(5) as P: P.map(f,sorted(Path('sc').iterdir()),1)
