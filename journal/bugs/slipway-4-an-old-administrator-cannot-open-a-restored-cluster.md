# slipway-4: nothing said that a 0.1.0 administrator cannot open a restored cluster

Status: fixed.

The tester of the operator's tools found it, and the cause is theirs. Status asked for an administrator's sync, that sync ended well, and the cluster went on serving nobody else.

**Cause.** Only a list of revocations ends the wait, and 0.1.0 has none. It must not end it: it cannot know who was revoked.

**Fix.** `cluster status` and `cluster up` say to upgrade it first.

**Test.** `RestoredNodesTest.aSurvivorThatMissedARevocation…` reads those words in the status. I saw it fail without the fix.
