#!/usr/bin/env python3
"""d.py LABEL [VARIABLE=VALUE...] BINARY ARGUMENTS...: one run, with scheduler and network counters of 4 s."""
import sys,os,subprocess,time,json,glob,collections,tempfile
label,*a=sys.argv[1:]; env=dict(os.environ)
while '=' in a[0]: k,v=a.pop(0).split('=',1); env[k]=v
err=tempfile.NamedTemporaryFile('w+'); out=tempfile.TemporaryFile('w+')
p=subprocess.Popen([a[0],'run','--json','--read-back-limit','20',*a[1:]],stdout=out,stderr=err,env=env)
while p.poll() is None and 'saved/s' not in open(err.name).read(): time.sleep(.2)
pids=subprocess.run(['pgrep','-P',str(p.pid),'-f','provider run'],capture_output=True,text=True).stdout.split()
if 'LEDGER_CPUS' in env:
    for l in subprocess.run(['pgrep','-P',str(p.pid),'-f','ledger run'],capture_output=True,text=True).stdout.split(): subprocess.run(['taskset','-apc',env['LEDGER_CPUS'],l],capture_output=True)
def snap():
    c=collections.Counter()
    for pid in pids+[str(p.pid)]:
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try: n=open(t+'/comm').read().strip()[:5]; s=open(t+'/schedstat').read().split()
            except OSError: continue
            k='gen' if pid==str(p.pid) else n
            for i in range(3): c[k,i]+=int(s[i])
    s=open('/proc/stat').readline().split(); c['idle']=(int(s[4])+int(s[5]))/100; c['steal']=int(s[8])/100; c['sys']=(int(s[3])+int(s[7]))/100
    l=[x.split() for f in('snmp','netstat') for x in open('/proc/net/'+f) if x.startswith('Tcp')]
    d=dict(zip(l[0]+l[2],l[1]+l[3])); c['kseg']=int(d['OutSegs'])/1e3; c['kdata']=int(d['TCPOrigDataSent'])/1e3
    v=dict(x.split() for x in open('/proc/vmstat')); c['thp']=int(v['thp_fault_alloc']); c['rdMB']=int(v['pgpgin'])/1e3; c['wrMB']=int(v['pgpgout'])/1e3
    return time.time(),c
time.sleep(float(env.get('SKIP',3))); t0,c0=snap()
if 'PERF' in env: subprocess.run(f"perf record -q -g -F 499 -a -o {env['PERF']} -- sleep 4",shell=True); open(env['PERF']+'.pids','w').write(','.join(pids)+f' {p.pid}')
else: time.sleep(float(env.get('SPAN',4)))
t1,c1=snap(); p.wait(); c={k:(v-c0[k])/(t1-t0) for k,v in c1.items()}; out.seek(0)
try: r=json.load(out)
except Exception: print(label,'FAILED',open(err.name).read()[-300:]); sys.exit()
print(label,' '.join(f'{n}={r[k] or 0:.0f}' for n,k in dict(w='saved_per_second',p50='saved_p50_ms',p99='saved_p99_ms',r50='read_p50_ms',r99='read_p99_ms',sub='submit_p99_ms',us='server_cpu_us_per_write',gus='generator_cpu_us_per_write',retry='retry_count',uns='unsaved_count',rf='failed_read_count',viol='violation_count').items()),f"L={100*r['ledger_decided_fraction']:.2f}% rss={r['provider_rss_bytes']>>20}",
  ' '.join(f'{k}={c[k]:.1f}' for k in 'idle steal sys'.split()),' '.join(f'{k}={c[k]:.0f}' for k in 'kseg kdata thp rdMB wrMB'.split()),' '.join(f'{k}={c[k,0]/1e9:.1f}/{c[k,1]/1e9:.1f}/{c[k,2]/1e3:.0f}k' for k in sorted({k[0] for k in c if type(k)==tuple}) if c[k,0]>5e7),flush=True)
if 'TL' in env: print(' '.join(f"{e['saved_count']/1000:.1f}k/{e['saved_p99_ms']:.0f}" for e in r['timeline']))
if 'DEV' in env: print('  conn',round((r.get('devices') or {}).get('connections_per_session',0),2),'failed',(r.get('devices') or {}).get('failed_device_count'),list((r.get('interference') or {}).values()),r['violations']['counts'])
