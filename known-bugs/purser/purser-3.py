"""A program adds the wrong device to a space, removes it again, and then syncs. The wrong device is online meanwhile.
Space.remove uploads the grant and not the removal, so that device reads the whole space.
--control: the removal is made withoutSync(). --old: the same calls with the library of 0.4.0."""
import sys
sys.dont_write_bytecode = True
from purserlib import *

w = Office(Jvm(40 if "--old" in sys.argv else 4))
office, (guest,) = w.admin, crew(w, guest=None)
survey(office).put('{"hull": "confidential"}').go()
sync(office)
aurora(office).add("guest", "READER").go()
(aurora(office).withoutSync() if CONTROL else aurora(office)).remove("guest").go()
guest.sync(20000).go()
sync(office)
guest.sync(20000).go()
read = attempt(survey(guest).json().go)
verdict("confidential" not in read, f"the device that was added and removed between two syncs reads: {read}")
