# muster-11: a restored tablet voided a kept sign-off

**Found** by the outside tester of sign-off, who also gave the cause. An approver signed and was later withdrawn, which kept her sign-off. Once her tablet was restored, one up-to-date device showed `signed` and another `withdrawn`.

**Cause.** The restored tablet put the same change in a second bundle, which the withdrawal did not keep. In `Seals.add` the copy that came last decided.

**Fix.** A seal counts if any copy of its change does, so order no longer matters. No format changes, and a device on 0.4.0 keeps the fault.
`SignOffTest.aKeptSignOffCountsThoughARestoredTabletBundlesItAgain` failed before. `StandingModelTest` now compares every device with a model, while two admins act apart and the tablet is restored.
