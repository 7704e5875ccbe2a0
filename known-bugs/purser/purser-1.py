"""A mate adds Ben as a reader, then as a writer. Head office, which has not heard, adds him as a writer too.
Ben gets both grants and saves a report. Then the mate's removal arrives from sea. The report must still show.
--control: the mate makes him a writer at once."""
import sys
sys.dont_write_bytecode = True
from purserlib import *

w = Office(Jvm())
office, (mate, master, ben) = w.admin, crew(w, mate="PROMOTED", master="ADMIN", ben=None)
for role in ["WRITER"] if CONTROL else ["ADMIN"] if "--admin" in sys.argv else ["READER", "WRITER"]:
    aurora(mate).add("ben", role).go()
aurora(office).add("ben", "WRITER").go()
sync(mate, ben, office, ben)
survey(ben).put('{"hull": "cracked"}').go()
sync(ben, office)
need(survey(ben).status().go().upper() == "SAVED" and documents(office) == ["survey"], "the report is not saved")
aurora(master).withoutSync().remove("mate").go()
sync(master, office, ben, office)
need(aurora(ben).role().go().upper() == "WRITER", "Ben is no writer")
verdict(documents(office) == ["survey"], f"Ben is a writer on head office's word; it shows {documents(office)}, and holds {len(aurora(office).held().go())}")
