# A newcomer got only 16 of the newest keys

Status: fixed.

The tester of limits found this. After a revocation, 20 writers each start a key at sea. A tablet that is added later cannot read all their edits until a second member has synced.

**Cause.** A record names at most 16 epochs, and the search for the newest stopped there, also when mending a grant.

**Fix.** The granter sends the others in further records.

**Test.** `RevokedKeysTest.aGrantBringsEveryKeyOfManyThatWereStartedAtOnce`. I saw it fail without the fix.
