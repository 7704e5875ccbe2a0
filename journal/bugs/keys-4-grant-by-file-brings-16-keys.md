# A grant by file still brought only 16 keys

Status: fixed.

**Found by** the tester of revocations and keys, whose figures these are.

**How it showed.** After a revocation 20 writers each start a key. A newcomer who is added at sea, and gets the space in a file, read 17 of 21 edits.

**Cause.** The records with the further keys are made when the space is next examined. Nothing did that between the grant and the file. The earlier fix's test called for it by hand, and so hid this.

**Fix.** A device examines the spaces that have grown whenever it seals its work, as it does for a file, a shipmate or the cluster.

**Cost.** A look at the store's feed at each sealing, which I did not time.

**Test.** `RevokedKeysTest.theyAreAllThereOnceTheGranterHasSealed…`. I saw it fail without the fix.
