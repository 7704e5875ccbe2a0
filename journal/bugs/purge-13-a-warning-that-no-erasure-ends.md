# purge-13: a warning of held work that no erasure could end

**Found** by the tester of erasure. A shipmate had only the header of a lost tablet's photo, and pointed to a plan that was empty.

**Cause.** Such a header never goes up, so no admin can list it.

**Fix.** `status` does not count a header that has no parts here and that no quorum has listed. It counts again if either changes.

**Test.** `ErasedRemainsTest.aHeaderThatCanNeverGoUpIsNoHeldWork`.
