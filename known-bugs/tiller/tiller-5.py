"""tiller-5, the rest. 0.4.0 fetched a photo in a freed space, and then a version of the document in which it is replaced.
After the upgrade, a budget of 0 must delete the photo's bytes. The control does not replace it."""
from tillerlib import *

BYTES = 20_000_000


def stored(device):
    return sum(file.stat().st_size for file in device.home.rglob("bodies.*"))


with Rig(cli=old()) as rig:
    admin, tablet, photo = rig.admin, rig.device("tablet"), rig.dir / "bow.jpg"
    admin.put("survey", {})
    photo.write_bytes(os.urandom(BYTES))
    admin("doc", "attach", "aurora", "survey", "bow.jpg", photo)
    settle(admin, tablet)
    tablet("space", "unfollow", "aurora", "--free")
    tablet("doc", "get", "--fetch", "aurora", "survey")
    tablet("doc", "attachment", "--fetch", "aurora", "survey", "bow.jpg")
    if not CONTROL:
        photo.write_bytes(b"a smaller one")
        admin("doc", "attach", "aurora", "survey", "bow.jpg", photo)
        admin.sync()
        tablet("doc", "get", "--fetch", "aurora", "survey")
    need(stored(tablet) > BYTES * 0.9, "the tablet does not have the photo")

    upgrade(rig, admin, tablet)
    tablet("attachments", "budget", "0")
    tablet.sync()
    verdict(stored(tablet) < BYTES / 2, f"with a budget of 0 it stores {stored(tablet)} bytes; {said(tablet('attachments', 'budget'))}")
