"""K16. An administrator adds a member, and syncs over a round trip of 4.4 s on a link that breaks every 10 s. The sync must end
within 150 s, with "current as of".

Control: it has made an edit instead, which needs no notice.
"""
from rig import CONTROL, Rig, verdict
from rig.links import SlowLinks

with Rig() as rig:
    rig.enrol("ada")
    rig.admin.sync()
    if CONTROL:
        rig.admin.put("survey", {"hull": "CRACKED"})
    else:
        rig.admin("space", "add", rig.space, "ada", "--role", "writer")
    result = SlowLinks(rig.admin, round_trip=4.4).sync_result(150, break_every=10)
    verdict(result.get("current_as_of"), f"current as of {result.get('current_as_of')}; {result['problems'][:2]}")
