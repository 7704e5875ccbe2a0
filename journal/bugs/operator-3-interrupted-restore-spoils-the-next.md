# operator-3: an interrupted restore spoils the next one

Status: fixed.

**Found by** the tester of the operator's tools. After a restore was interrupted, the next reported success, and the node then deleted the good segment in favour of
the half-copied one.

**Cause.** `data.partial` was cleared in a `finally`, which a signal skips, and never before the work.

**Fix.** It is cleared first. The same mistake was possible with the keys: a restore that stopped after `identity.json` left a folder that looked like a
node's and could not be read. The keys are now written last. It costs nothing.

**Test.** `BackupsTest.whatAKilledRestoreLeftIsNoPartOfTheNext`.
