# stamp-4: the upgrade held a saved and signed report

**Found** by the tester of the fixes to sign-off, who also gave the cause. On 0.4.0 an admin was made a writer, and wrote a report without knowing it, which an approver signed. No admin synced before the upgrade, after which the report was held.

**Cause.** The fix of [muster-9](muster-9-a-demoted-admins-late-sign-off-counts.md) let such a demotion hold bundles, and applied that to what 0.4.0 had shown.

**Fix.** A bundle is spared if both it and the demotion are from before 0.5.0. The bundle's format alone would not do, since a demoted admin chooses that. In an older space a note marks each new demotion.
A first try asked whether the demotion follows the space's upgrade record, but only admins' records are ordered.

**Test.** `UpgradedDemotionTest` failed before, as did the tester's script.

**Cost.** One more record for each such demotion in an older space. Under a demotion that 0.4.0 made and left open, a late sign-off in its format counts, as it did then.
