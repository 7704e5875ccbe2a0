"""berth8-2: a metered newcomer on a satellite link, with a round trip of 1.5 s, syncs while the office types in three reports.
Its sync should be up to date, as on any link under 3.5 s.

In the control nobody types. With --old the newcomer runs 0.6.0.
"""
import itertools
import sys
import time

from rig import ANY, CONTROL, Rig, set_to, until, verdict
from rig.api import App
from rig.links import SlowLinks, in_background
from rig.releases import released
from gangwaylib import join, long_history, newcomer, newer_reports

with Rig(level="0.6") as rig:
    long_history(rig.admin), newer_reports(rig.admin)
    joiner = newcomer(rig, "joiner")
    joiner.cli = released("0.6.0") if "--old" in sys.argv else rig.cli
    links = SlowLinks(joiner, 0)
    join(joiner)
    office, waits, typing = App(rig.admin), [0], not CONTROL
    office.set_online(True)

    def type_on():
        for n in itertools.takewhile(lambda _: typing, itertools.count()):
            office.edit(f"newer-{199 - n % 3}", set_to("/n", 1000 + n))
            time.sleep(0.4)

    def time_saves():
        while typing:
            office.edit("newer-196", set_to("/n", -len(waits)))
            edited = time.monotonic()
            until(lambda: not typing or office.get("newer-196")["status"] == "saved", 60, 0.2)
            waits.append(round(time.monotonic() - edited, 1))
            time.sleep(1)

    in_background(type_on), in_background(time_saves)
    links.delay, began = 0.75, time.monotonic()
    result = joiner.ask("sync", "--metered", "--timeout", 75, allow=ANY)
    typing = False
    verdict(result["up_to_date"], f"after {time.monotonic() - began:.0f} s, up to date: {result['up_to_date']}, {result['problems']}; "
                                  f"the office's saves took {waits[1:]} s")
