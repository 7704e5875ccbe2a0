# keel-7: a suspended tablet called its held report "saved"

**Found** by a tester of the core. A tablet was suspended by a removal whose author had been removed. Its later report reached the cluster through a shipmate, and every member held it.

**Cause.** A suspended device's work is held by the members' testimony, and that was not among the records that it may read.

**Fix.** It is, for a device that no removal has put out. With [keel-3](keel-3.md) such a device also goes on asking.

**Test.** `FormerMemberStoriesTest.andOneThatIsSuspended`, which failed before.
