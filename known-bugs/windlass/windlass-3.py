#!/usr/bin/env python3
"""windlass-3. Two people sign each of eight reports, and 0.4.0 issues them. After the upgrade `doc issue --first-layout`
must give the same bytes. Control: one signature each."""
from windlasslib import *

with Ops(cli=OLD) as rig:
    admin, chief = rig.admin, rig.device("chief", "admin")
    names = [f"survey-{n}" for n in range(8)]
    chief("import", "aurora", stdin="".join(json.dumps({"name": n, "value": {"verdict": "fit"}}) + "\n" for n in names))
    for signer in [chief] if CONTROL else [chief, admin]:
        app = Tablet(signer)
        for name in names:
            app("POST", app.doc(name) + "/sign-offs", {"seen": app.get(name)["heads"]})
        app.stop()
        settle(signer, admin)
    issued = {name: admin("doc", "issue", "aurora", name).stdout for name in names}
    rig.op("down")
    rig.cli = admin.cli = CLI
    rig.op("up")
    admin.sync()
    again = {name: admin("doc", "issue", "aurora", name, "--first-layout") for name in names}
    other = [name for name in names if again[name].stdout != issued[name]]
    verdict(not other, f"{len(other)} of 8 files differ. {again[(other or names)[0]].stderr.strip()}")
