#!/usr/bin/env python3
"""K20. On loopback, a device's gateway freezes for 4 s just as a request reaches it, again and again for half a minute. The link is fast, so
the sync must end up to date, and not just "current as of". Control: it freezes for 0.2 s.
Needs relays.py and openbugs.py."""
from relays import *

with Rig() as rig:
    rig.admin.sync()
    freezes, lock = [], threading.Lock()

    def freeze(node, carried):
        with lock:
            now = time.monotonic()
            if carried > 0 and (not freezes or now < freezes[0][1] + 25) and all(now > end for other, end in freezes if other == node):
                seconds = 0.2 if CONTROL else 4
                freezes.append((node, now + seconds))
                rig.signal(node, signal.SIGSTOP)
                threading.Timer(seconds, rig.signal, (node, signal.SIGCONT)).start()

    for relay in behind_relays(rig.admin):
        relay.on_request = freeze
    result = report(rig.admin, timeout=90)
    time.sleep(4)  # Until every node runs again.
    verdict(result["up_to_date"], f"after {len(freezes)} freezes, up to date: {result['up_to_date']}; current as of {result.get('current_as_of')}; {result['problems'][:1]}")
