# Work built on a metered bundle whose photo was lost could never be saved

Status: fixed.

The project's own docs admitted it, and the tester of known bugs wrote the script. A tablet syncs on a metered link, leaves a photo on the cluster, and edits that
report. The cluster is restored to before the photo, and its author is gone. No replica takes a bundle without its parts, and each later bundle of the tablet needs
the one before. So none of its work in that space was ever saved again. The script showed it again for me.

## Fix

If a quorum says twice in one sync that it lacks a part which the uploader does not have either, the uploader warns, and sends the bundle with `without_parts`. The
replicas store it, and mark the parts as *given up*. That is damage as far as repair and [devices that have a copy](disks-4-author-never-restores-lost-edit.md) are
concerned, so the photo comes back if anyone has it. But a reader takes the bundle as it would on a metered link: it is up to date, says that attachments are left
out, and warns at each sync that it could not get this one. An uploader that does not say `without_parts` still gets no receipt until the parts are there.

The first proposal was to demand a quorum's old receipts as proof. The tablet need not have kept any, and they would guard nothing: a member can already
publish an attachment that nobody can read. Marking the parts as plainly damaged would not do either, since then no device of that space would ever be up to date again.

A part that is only marked damaged on the uploader is not given up, because that fault may pass.

## Cost

A receipt for such a bundle does not cover its attachment. The nodes count the parts as damaged for as long as nobody supplies them. Nodes of 0.2.0 ignore the new field, and
refuse as before.

So a device lists such an attachment as `unknown` until it has downloaded it. Release 0.4.0 said `saved`, also of one that was lost.
Its document is at most `text_saved`, also in queries, until all the files of that bundle are here (`OldAttachmentTest`). So one that is saved may say `text_saved` on a metered link.

## Tests

`DamageStoriesTest.workThatBuildsOnALostPhotoIsSavedAndThePhotoMayStillComeBack`. A test in `StorageControlTest` demanded the dead end. It now demands the
warning, that the photo is named as left out and cannot be fetched, and as before that it comes back with its author:
`aHostThatLostAnAttachmentIsReportedAndGetsItBackWhenADeviceThatHasItSyncs`.
