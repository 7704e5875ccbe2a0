# plumbline-5: nodes with a late proof vote, and admit no device

Status: fixed.

**Found** by a tester, with `plumbline-5-nodes-with-a-late-proof-vote-and-admit-no-device.py`. Beside a dead and fenced node the power fails, and the fourth node returns 12 s after the others. They vote, show as `serving`, and turn every device away.

**Cause.** A late proof restored the replicas, but not the certainty of the revocation list. Every partition had the dead node, so nothing else could.

**Fix.** A late proof starts the list as a timely one does.

**Test.** `FenceStoriesTest.aProofThatComesLateAdmitsDevicesAsATimelyOneDoes`. Every calm of the simulation now demands that each replica's node admits devices.

**Cost.** None.
