#!/usr/bin/env python3
"""stamp-6. A form asks for letters only. A name in Georgian capitals or with a newer Chinese character must fit it.
Control: a name with older letters. With --old it runs on 0.4.0, and holds."""
from stamplib import *

with Rig(cli=under_test()) as rig:
    admin, form = rig.admin, rig.dir / "form.json"
    form.write_text(json.dumps({"$id": "crew", "title": "Crew", "type": "object",
                                "properties": {"name": {"type": "string", "pattern": "^\\p{L}+$"}}}))
    version = admin("form", "publish", form, "aurora").stdout.split()[0]
    signed = []
    for n, name in enumerate(["\u10dc\u10d8\u10dc\u10dd"] if CONTROL else ["\u1c9c\u1c98\u1c9c\u1c9d", "\u738b\u9fcd"]):
        admin.put(f"r{n}", {"$form": version, "name": name})
        signed.append(sign(admin, f"r{n}", allow=ANY))
    verdict(all(each.returncode == 0 for each in signed), str([said(each) for each in signed]))
