# keys-8: after a restore, a new member's first sync was refused as "not a member"

Status: fixed.

The tester of revocations and keys saw it in four of four spaces of over 64 members, and left it as a lead. A tablet had joined since the backup, and had a new edit. Its first sync failed at once, and the second worked.

**Cause.** A refusal is final the second time, on the belief that the round between has found a lost grant and queued it. A trace of the uploads showed that the second round again offered only the edit.
I had guessed that the grant was queued, and that a key's sheets overtook it; that was wrong. I did not trace why the download is a round late in such a space.

**Fix.** The first "not a member" queues the space's access records, as it already did for a removed device. So the second no longer depends on the download.

**Cost.** A device that is refused offers those records' ids once in that sync.

**Test.** `DamageSweepTest.aWriterWhoseGrantTheHostLostSavesItsEditInOneSync`. I saw it fail without the fix.
