"""Head office revokes a mate and hands out a fresh org.json. At sea the mate repeats the chief's role of admin.
The chief, an admin on head office's word all along, signs a report. The issued file must verify.
--control: the mate does not repeat the role. --old: the devices run 0.4.0."""
import sys
sys.dont_write_bytecode = True
from purserlib import *

OLD = "--old" in sys.argv
cli = released(COMMITS[40]) if OLD else CLI
w = Office(Jvm(40 if OLD else 4))
office, (mate, chief) = w.admin, crew(w, mate="ADMIN", chief="ADMIN")
office.organization().revoke("mate", False).go()
sync(office, office)
(public := w.file()).write_text(w.command(office, "org", "show", cli=cli).stdout)
if not CONTROL:
    aurora(mate).add("chief", "ADMIN").go()
w.meet(chief, mate)
sign(chief, "aurora", "survey")
sync(chief, office, chief, office)
need(survey(office).signOffs().state().go() == "SIGNED", "it is not signed")
(report := w.file()).write_text(w.command(office, "doc", "issue", "aurora", "survey", cli=cli).stdout)
done = verify(report, public, cli=cli)
verdict(done.returncode == 0, "head office issued the chief's report, and 'doc verify' says " + said(done))
