# K42: a metered subscriber heard nothing for up to 90 s

Status: fixed.

It was a known limit; the tester of known bugs wrote its script. A metered device keeps no standby link, and its idle gateway pulsed every 30 s, so a freeze
took 75 to 90 s to notice.

**Fix.** A link that rests with no standby, for whatever reason, asks for a pulse every 7 s, and is left after about 20 s of silence. A silent link cannot be told
from a quiet one without spending bytes, so this is a trade and not a cure.

Cost: about 1.2 MB more a day on such a link, by arithmetic from 11 MB at one pulse a second. I did not run the `idle` trial again.

Test: `StandbyStoriesTest.aMeteredSubscriberSoonLeavesAFrozenGateway`, which I saw fail first.
