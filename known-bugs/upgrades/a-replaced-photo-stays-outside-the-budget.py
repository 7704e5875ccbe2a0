"""tiller-5. 0.4.0 fetched a photo in a freed space, and then a version of the document in which it is replaced. After the
upgrade, a budget of 0 must delete the photo's bytes.

Control: the photo is not replaced.
"""
import os

from rig import CONTROL, Rig, need, settle, verdict
from rig.releases import released, upgrade

BYTES = 20_000_000


def stored(device):
    return sum(file.stat().st_size for file in device.home.rglob("bodies.*"))


with Rig(cli=released("0.4.0")) as rig:
    admin, tablet = rig.admin, rig.device("tablet")
    admin.put("survey", {})
    admin.doc("attach", "survey", "bow.jpg", rig.file(os.urandom(BYTES)))
    settle(admin, tablet)
    tablet("space", "unfollow", rig.space, "--free")
    tablet.doc("get", "survey", "--fetch")
    tablet.doc("attachment", "survey", "bow.jpg", "--fetch")
    if not CONTROL:
        admin.doc("attach", "survey", "bow.jpg", rig.file("a smaller one"))
        admin.sync()
        tablet.doc("get", "survey", "--fetch")
    need(stored(tablet) > BYTES * 0.9, "the tablet does not have the photo")
    upgrade(rig, admin, tablet)
    tablet("attachments", "budget", "0")
    tablet.sync()
    verdict(stored(tablet) < BYTES / 2, f"with a budget of 0 it stores {stored(tablet)} bytes")
