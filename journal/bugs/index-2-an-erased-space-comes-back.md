# index-2: an erased space came back from a shipmate

**Found** by the tester of indexes. A removed tablet erased a space, met a shipmate who had not heard, and could read all of it again. No command showed or erased that copy.

**Cause.** Only the list of spaces knew of the erasure. By the shipmate's records the tablet was a member, so it took the documents.

**Fix.** `Following` holds the rule, and wants only access records of such a space, from shipmates, files and the cluster, until a grant follows the removal. A sync also erases what an earlier release took back, once that is saved. That last step has no test.

**Test.** `ErasureStoriesTest.anErasedSpaceDoesNotReturnFromAShipmateWhoMissedTheRemoval`.
