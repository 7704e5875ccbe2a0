"""Head office revokes a mate and hands out a fresh org.json. At sea the mate makes the chief an admin, and then so does the master.
The chief signs a report. It counts on the master's word, so the issued file must verify. --control: only the master does so."""
import sys
sys.dont_write_bytecode = True
from bursarlib import *

w = Office(Jvm(RELEASE))
office, (mate, master, chief) = w.admin, crew(w, mate="ADMIN", master="ADMIN", chief="WRITER")
office.organization().revoke("mate", False).go()
sync(office, office)
(public := w.file()).write_text(command(w, office, "org", "show").stdout)
if not CONTROL:
    aurora(mate).add("chief", "ADMIN").go()
w.meet(chief, mate)
aurora(master).add("chief", "ADMIN").go()
w.meet(chief, master)
sign(chief, "aurora", "survey")
sync(chief, office, chief, office)
need(survey(office).signOffs().state().go() == "SIGNED", "it is not signed")
(report := w.file()).write_text(command(w, office, "doc", "issue", "aurora", "survey").stdout)
done = verify(report, public, cli=LAUNCHER)
verdict(done.returncode == 0, "head office issued the chief's report, and 'doc verify' says " + said(done))
