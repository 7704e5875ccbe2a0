import json,sys
for f in sys.argv[1:]:
    d=json.load(open(f));p=d['per_device']
    t=lambda k:'%d/%d/%d'%(d[k]['p50_ms'],d[k]['p90_ms'],d[k]['p99_ms'])
    print(f,'cpu',p['cpu_ms'],'replay',p['replay_cpu_ms'],'first',t('returning'),'second',t('returning_second_sync'),'ack',t('live_acked'),*['%s %s'%(k,p.get(k)) for k in 'frames_received answer receipt fsync lease_stall lease_stall_us reads_hedged receipt_us admission_wait_us refusals'.split()])
    z={k[2:]:v for k,v in p.items() if k.startswith('z.')}
    if z: print('  '+'; '.join('%s %.1f'%(k,v)+(' (%dK)'%(z['b'+k[1:]]/1000) if 'b'+k[1:] in z else '') for k,v in z.items() if v>=.5 and not k.startswith('b.')))
