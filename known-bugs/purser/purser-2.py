"""Head office appoints Rita an approver. A mate makes her an admin. She signs a report, and it is saved.
Then the mate's removal arrives from sea. She was an approver throughout, so the sign-off must still count.
--control: the mate appoints her an approver instead."""
import sys
sys.dont_write_bytecode = True
from purserlib import *

w = Office(Jvm())
office, (mate, master, rita) = w.admin, crew(w, mate="ADMIN", master="ADMIN", rita="WRITER")
aurora(office).appointApprover("rita").go()
sync(office, mate, master)
(aurora(mate).appointApprover("rita") if CONTROL else aurora(mate).add("rita", "ADMIN")).go()
sync(mate, rita)
sign(rita, "aurora", "survey")
sync(rita, office)
state = lambda: survey(office).signOffs().state().go().lower()
need(state() == "signed", "it is not signed")
aurora(master).withoutSync().remove("mate").go()
sync(master, office, rita, office)
verdict(state() == "signed", f"the approvers are {aurora(office).approvers().go()}, and the report that Rita signed is '{state()}'")
