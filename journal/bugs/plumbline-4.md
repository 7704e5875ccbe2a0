# plumbline-4: sound nodes give up their votes as a notary returns

Status: fixed.

**Found** by a tester, with `plumbline-4-sound-nodes-give-up-their-votes-as-a-notary-returns.py`. Three of five nodes die, and one returns after 25 s. The two that had waited throw their marks away 150 ms after they reach it, and then need a vouch.

**Cause.** After 20 s without notes a node began a new lineage as soon as it seemed able to catch up, which was at the first reply of any kind.

**Fix.** That timer is deleted. See [only a fact ends a lineage](../only-facts-end-a-lineage.md).

**Test.** The simulation's check "lineage", which seed 250000002 failed, and `NotaryStoriesTest.aNodeWhoseNotariesNearlyAllDieTogetherKeepsItsProofUntilOneIsBack`.

**Cost.** A node that loses all but one of its notaries within 20 s waits for one, or for a vouch.
