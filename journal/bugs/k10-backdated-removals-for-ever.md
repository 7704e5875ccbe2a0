# A removed admin could put members out again and again

Status: no fix for the first backdated removal. An admin can stop the repeats.

This was [the recorded price](../removals-that-stick.md) of suspensions, and the tester of access showed it three times in a row from an old copy of a folder.

**Cause.** Every failed removal suspended its target, because it may be an honest removal of a stolen tablet, made at sea. The two are the same records, so
ignoring the first one would bring that older bug back.

**Fix.** `IgnoredRemovals` stops the repeats. A failed removal suspends nobody if the recovery key has removed its author, or an admin has done so a second time, as the notice
now advises. Nor does one that its author signed beside a removal that an admin has reversed: honest devices do not fork their own records. Admins are told of each.

I considered letting any `space add` close the remover's history. But an honest admin's second removal at sea may arrive after her first was reversed, and
`RemovedDevicesPropertyTest` demands that it stick. The admin who rules must also be beyond doubt itself, or a suspended thief could rule out its own removal.

**What remains.** A former admin can still remove its own remover, so that both are out, and suspend whoever rules against it. The recovery key ends both.

**Cost.** An honest removal at sea is only reported, if the recovery key has removed its author meanwhile. Rights are worked out afresh at each grant to a target of a failed removal.

**Tests.** `RemovalTest.aFormerAdminsRemovalsStopCounting…`. `RightsPropertyTest` again demands what it did before suspensions: after the recovery key removes a thief, no backdating changes any role. That passes 1,500 seeds.

## Why the first one must count

Take this bug's script, and that of [K52](k52-suspended-tablets-edits.md). In both, an admin removes a writer offline, is removed ashore, and uploads. The records are the same. In one the remover is the thief, and the
writer must stay. In the other the writer is, and must get no key. A key cannot be taken back, and a suspension takes one command to end, so we suspend. The former admin hides no saved work, and the admins are told.

Ignoring removals by default [let a stolen tablet back in](rights-1-honest-removal-is-ignored.md). So the recovery key's removal alone no longer stops the repeats. It takes a second `space remove`, after one of them has been seen.

## The remover's word

No rule over the records can choose, but the remover may know. `space remove --hostile` closes the history at the first removal, by the mark that a second one uses, so every release that has the rule agrees.
`RemovalTest.anAdminThatIsRemovedAsHostile…` shows it. It cannot be the default, for the reason above, so the bug stays open.

## An attempt

A later fixer ignored every failed removal that its author's remover had not seen. This bug's script held. But the control of K1, which gives the same commands, failed: the stolen tablet read a new report.
So did `RemovedDevicesPropertyTest.noRemovedDeviceGetsALaterKey`, at its first seed. It was thrown away.
