# purge-7: a plan for all spaces passed over some in silence

**Found** by the tester of erasure. `erasure plan '*'` said that there was nothing to erase, though an unfollowed space had a request.

**Cause.** `ErasureSelection.in` dropped the spaces in which the device cannot erase.

**Fix.** It names each unfollowed space that it administers, and each other space in which it knows of something pending.

**Test.** `ErasureListTest.whatChangedIsRefusedAndWhatIsPassedOverIsNamed`.
