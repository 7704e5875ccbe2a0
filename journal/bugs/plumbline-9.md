# plumbline-9: a node that was rebuilt beside a dead one never gets notaries

Status: fixed.

**Found** by a tester, with `plumbline-9-a-node-rebuilt-beside-a-dead-one-never-gets-notaries.py`. Of five nodes one is dead and another rebuilds. A later power cut needs a vouch.

**Cause.** A first set of notaries needed four, since the silent might have been running 0.5.0.

**Fix.** 0.5.0 is no peer any more, so the rule is deleted. A first set is chosen like any other, and grows as nodes return.

**Test.** `NotariesTest.aFirstSetDoesNotWaitForADeadNode`, in place of the test of the deleted rule.

**Cost.** While nodes are missing, such a node has a small set, which fewer deaths can stop.
