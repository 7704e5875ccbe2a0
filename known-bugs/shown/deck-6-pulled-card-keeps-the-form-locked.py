#!/usr/bin/env python3
"""The app is down. The browser keeps a photo, whose card is then taken out. A second photo fills the browser's storage, which
locks the form. Once there is room again the browser has both, and the form must unlock. Control: the card stays in."""
from bridge import *

with Rig() as rig, Browser(rig) as page:
    rig.admin.put("survey", survey())
    app = App(rig.admin)
    page.open(app)
    origin = f"http://127.0.0.1:{app.url.port}"
    page.cdp("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=14_000_000)
    app.stop(signal.SIGKILL)
    [first] = photos(rig.dir / "card", 1, 2_000_000, "small")
    pick(page, [first])
    page.wait(".unsent-warning", "keeps them")
    if not CONTROL:
        first.unlink()
    pick(page, photos(rig.dir / "disk", 1, 20_000_000, "large"))
    need(until(lambda: is_locked(page), 30), "the storage never filled")
    time.sleep(5)
    page.cdp("Storage.overrideQuotaForOrigin", origin=origin)
    verdict(until(lambda: not is_locked(page), 25), f"locked: {is_locked(page)}; {says(page)}")
