# K2: an edit that 0.1.0 made over a held one hid it

Status: fixed.

**Found** while covered work was first offered: 0.1.0's edits follow held changes, and carry no mark that says so. Once the held finding was admitted, all showed only the later value.
[The scripts' history](k11-old-tablet-ignores-erase.md) is shared with K11.

**Fix.** The reader supplies the mark (`UnmarkedEdits`, `SeenMark.assumed`). An edit in a bundle of the earlier kind, with no mark of its own, is taken to have missed an admitted bundle if its key epoch follows the removal that held
that bundle, and does not follow its admission. A device starts a new epoch once it knows of a removal, so that is when the work left its sight. The mark counts only for work in the edit's past, so it does not matter what else a reader has stored.

**What cannot be told.** An admission starts no epoch. So an edit of 0.1.0 or 0.2.0 that knowingly replaced admitted work before the next epoch looks the same, and is offered as a conflict once after the upgrade. No value changes.

**Cost.** Loading a document with admitted bundles and old edits reads its bundles once more, without decrypting.

**Test.** `UnmarkedEditsTest`. Its first case was seen to fail without the fix.
