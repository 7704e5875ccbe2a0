#!/usr/bin/env python3
"""After its revocation, and offline, an administrator's tablet enrols and promotes a new device. That founds a space of the real
one's name, and signs and issues a report. In the control the revoked tablet does so itself."""
from bollardlib import *

w = Office(Jvm())
chief = w.enrol("chief")
w.admin.organization().promote("chief").go()
sync(w.admin, chief)
w.admin.createSpace("aurora").go()
w.admin.organization().revoke("chief", False).go()
sync(w.admin, w.admin)

signer = chief
if not CONTROL:
    signer = w.enrol("rita", by=chief)
    chief.organization().promote("rita").go()
    chief.files().write(stick := w.file()).go()
    signer.files().read(stick).go()
    w.meet(signer, chief)
signer.createSpace("aurora").go()
sign(signer, "aurora", "survey")
report = w.issue(signer, "aurora", "survey")

sync(w.admin)
public, warning = w.public_file()
check = verify(report, public)
verdict(check.returncode == 1, f"under a fresh org.json, {said(check)} {warning}")
