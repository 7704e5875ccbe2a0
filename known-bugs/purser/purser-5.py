"""Ben saves a report and a sign-off. The admin, in port, withdraws him while the nodes are paused for 12 s.
The first sync runs out of time, and the call goes ahead without a word. 'approver remove' refuses in that case.
--control: no pause."""
import sys
sys.dont_write_bytecode = True
import threading
from purserlib import *

w = Office(Jvm())
office, (ben,) = w.admin, crew(w, ben="WRITER")
aurora(office).appointApprover("ben").go()
sync(office, ben)
sign(ben, "aurora", "survey")
sync(ben)
pids = [int(p.read_text()) for p in w.dir.glob("c/node-*/pid")]
tell = lambda how: [os.kill(pid, how) for pid in pids]
if not CONTROL:
    tell(signal.SIGSTOP)
    threading.Timer(12, tell, [signal.SIGCONT]).start()
told = attempt(aurora(office).withdrawApprover("ben").go)
sync(office)
state = survey(office).signOffs().state().go().lower()
verdict(state == "signed" or told is not None, f"the caller is told {told}, and the saved sign-off is '{state}'")
