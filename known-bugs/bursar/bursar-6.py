"""With no link, head office revokes a mate's lost tablet. That tablet then makes a reader an admin, and a shipmate brings the grant over.
Still with no link, head office runs 'space remove --offline' on the tablet. Then all sync. The late grant must end.
--control: it leaves the removal to that sync."""
import sys
sys.dont_write_bytecode = True
from bursarlib import *

w = Office(Jvm(RELEASE))
office, (mate, cook, guest) = w.admin, crew(w, mate="ADMIN", cook="WRITER", guest="READER")
need(command(w, office, "org", "revoke", "mate", "--offline").returncode == 0, "the revocation failed")
aurora(mate).add("guest", "ADMIN").go()
w.meet(cook, mate)
w.meet(office, cook)
if not CONTROL:
    need(command(w, office, "space", "remove", "aurora", "mate", "--offline").returncode == 0, "the removal failed")
sync(office, cook, guest, office, guest)
roles = [m["role"] for d in (office, guest) for m in aurora(d).members().go() if m["name"] == "guest"]
verdict("admin" not in roles, f"after all have synced the guest is {roles}")
