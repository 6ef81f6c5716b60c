# ruff: noqa
# fmt: off
# mypy: ignore-errors
import sys,json,glob,os,numpy as np,collections
K='gain_db snr_violations der wrong_talker_share intrusion_s ghost_streams unlinked_stream_changes talkers_found_share leak_db single_mic_share amplified_in_one_stream_share wer wer_best_mic'.split()
each='-v' in sys.argv; tags=[a for a in sys.argv[1:] if a!='-v']
R={t:{os.path.basename(f)[:-5]:json.load(open(f)) for f in glob.glob(f'scratch/res/{t}/*.json')} for t in tags}
names=sorted(set.intersection(*(set(r) for r in R.values()))); G=collections.defaultdict(list)
for n in names: G[n if each else n.split('-')[0]].append(n)
G['all']=names; print(' '*24,*(f'{k.replace("snr_","")[:7]:>7}' for k in K))
for g,ns in G.items():
    for t in tags:
        v=[[R[t][n].get(k) for n in ns if R[t][n].get(k) is not None] for k in K]
        d=np.array([R[t][n]['gain_db']-R[tags[0]][n]['gain_db'] for n in ns])
        print(f'{g:14}{len(ns):3} {t:6}',*(f'{np.mean(x):7.3f}' if x and abs(np.mean(x))<1 else f'{np.mean(x):7.1f}' if x else '      -' for x in v),f'{d.mean():+.1f}±{d.std()/max(len(d)-1,1)**.5:.1f}' if t!=tags[0] else '',{k for n in ns for k in R[t][n]['broken']}-{'never_worse','snr'} or '')
