"""berth8-3: a metered newcomer joins a long history over a link with a round trip of 1.5 s. Nobody writes. Its first sync
runs out of time, and so does the next, though the link is well under 3.5 s.

In the control the round trip is 0.1 s. With --old the newcomer runs 0.6.0.
"""
import sys

from rig import ANY, CONTROL, Rig, verdict
from rig.links import SlowLinks
from rig.releases import released
from gangwaylib import long_history, newcomer, newer_reports

with Rig(level="0.6") as rig:
    long_history(rig.admin), newer_reports(rig.admin)
    joiner = newcomer(rig, "joiner")
    joiner.cli = released("0.6.0") if "--old" in sys.argv else rig.cli
    SlowLinks(joiner, 0.1 if CONTROL else 1.5)
    results = [joiner.ask("sync", "--metered", "--timeout", 60, allow=ANY) for _ in range(2)]
    verdict(results[-1]["up_to_date"],
            "; ".join(f"up to date: {r['up_to_date']}, {r['bytes_sent'] + r['bytes_received']} bytes, {r['problems']}" for r in results))
