#!/usr/bin/env python3
"""why.py [-v N] TRACE...: where the slowest 2% of the burst's emergencies spend their time."""
import sys,bisect,collections as C
a=sys.argv[1:]; V=0
if a[0]=='-v': V=int(a[1]); a=a[2:]
tot=C.Counter();N=0;hops=0;air=C.Counter();cnt=C.Counter();when=C.Counter();alltot=C.Counter();AN=0
for f in a:
    Q=C.defaultdict(list);F=C.defaultdict(list);by=C.defaultdict(list)
    for l in open(f):
        p=l.split()
        if len(p)<3: continue
        if p[1]=='Q' and p[4]=='Emergency': Q[p[2]].append((float(p[0]),p[3],int(p[5]),p[6]))
        if p[1]=='F':
            e=float(p[0])-.001; r=dict(s=e-float(p[5]),e=e,ch=p[2],u=p[3],v=p[4],k=p[6],pr=p[7],news=p[8],n=p[9],col=False); F[p[2]].append(r); by[p[4]].append(r)
    for ch,fs in F.items():
        for x,y in zip(fs,fs[1:]):
            if y['s']<x['e']-.003: x['col']=y['col']=True
        for x in fs:
            if 30<x['s']<150: k=x['k']+('!' if x['col'] else ''); air[k]+=x['e']-x['s']; cnt[k]+=1
    ends={ch:[x['e'] for x in fs] for ch,fs in F.items()}; bends={v:[x['e'] for x in fs] for v,fs in by.items()}
    J=[]
    for i,q in Q.items():
        d=[x for x in q if x[1]==x[3]]
        if d and 30<=q[0][0]<150 and q[0][1][-4:-2]+q[0][1][:1]!='' : J.append((d[0][0]-q[0][0],i,d[0]))
    def path(i,d):
        q=Q[i];first={}
        for x in q: first.setdefault(x[1],x[0])
        t,v=d[0],d[1];P=[]
        while t>q[0][0]:
            fs=by.get(v,[]);k=bisect.bisect(bends.get(v,[]),t)
            c=[x for x in fs[max(0,k-3):k] if t-x['e']<.012 and x['k'].split(':')[0] in('data','poll') and first.get(x['u'],1e9)<t]
            if c: u=c[-1]['u'];fr=c[-1]
            else:
                c=[x for x in q if x[0]<t and x[1]!=v and first[x[1]]<t]
                if not c: break
                u=c[-1][1];fr=None
            P.append((first[u],t,u,v,fr)); t,v=first[u],u
        return P[::-1]
    J=[(w,i,d,path(i,d)) for w,i,d in J]; J=[j for j in J if any(h[4] for h in j[3])]; J.sort(key=lambda j:-j[0])
    for rank,(w,i,d,P) in enumerate(J):
        top=rank<len(J)*.02; c=C.Counter()
        if rank<V: print(f'== {f} {w:.2f}s at {Q[i][0][0]:.1f} {d[2]}B')
        for t0,t1,u,v,fr in P:
            if not fr:
                c['link']+=t1-t0
                if rank<V and t1-t0>.05: print(f'  link {u}>{v} {t1-t0:.2f}')
                continue
            fs=F[fr['ch']];k=bisect.bisect(ends[fr['ch']],t0);t=t0;s='';last='idle first'
            for x in fs[k:]:
                if x['e']>t1: break
                if x['s']>t:
                    g=x['s']-t; c[last]+=g; s+=f' _{g*1000:.0f}' if g>.02 else ''
                kind,lane=x['k'].split(':')
                cat='own' if x is fr else 'collision' if x['col'] and 'mesh' not in f and 'shore' not in f else ('same sender '+kind if x['u']==u else 'other '+kind) if lane=='Emergency' else 'receipts' if lane=='UrgentReceipt' else 'news' if lane=='-' else 'ordinary'
                if x is fr and x['n']!='1': cat='own, batched'
                c[cat]+=max(0,x['e']-max(t,x['s'])); t=max(t,x['e'])
                last='idle after poll' if kind in('data','rts') else 'idle slots'
                s+=f" {'*' if x['u']==u else ''}{kind}{lane[0]}{'!' if x['col'] else ''}{(x['e']-x['s'])*1000:.0f}{'+n' if x['news']!='0' else ''}"
            c['host']+=t1-t
            if rank<V: print(f"  {t0:.2f} {fr['ch']} {u}>{v} {t1-t0:.2f}:{s}")
        alltot+=c;AN+=1
        if top: tot+=c;N+=1;hops+=sum(1 for h in P if h[4]);when[int(Q[i][0][0]//10*10)]+=1
print('slowest 2%:',N,'hops',round(hops/N,1),'total',round(sum(tot.values())/N,2),'all',round(sum(alltot.values())/AN,3),sorted(when.items()))
for k,v in tot.most_common(): print(f'  {k:22}{v/N:.3f}  {alltot[k]/AN:.3f}')
print('air:',', '.join(f'{k} {v/len(a):.0f}s/{cnt[k]//len(a)}' for k,v in air.most_common(16)))
