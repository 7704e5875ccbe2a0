# A demotion after a restore held saved work

Status: fixed.

The tester of the new rules for thieves found this. The host had lost a saved report, which went up again after the demotion, and was held for good.

**Cause.** [Dating a demotion](k24-old-role-until-closed.md) goes by the order in the replicas' logs. The demotion named only the *unsaved* bundles that its author had seen.

**Fix.** It always names them. The same mistake was in revoking, so a revoker now notes what is saved at that moment, and takes none of it for late.

**Test.** `LateWorkStoriesTest.savedWorkThatTheHostHasLost…`. Its first two forms passed without the fix, since the dating came before the upload. I saw both cases of the third fail.
