# An admission or a removal did not complete an undo

Status: fixed.

**Found by** the tester of documents. Ada and Cy each erased a word and undid that. Cy's work arrived held, and was admitted. The
word then showed twice. The reverse held too: a value that an undo had copied went on showing after its edit was held.

**Cause.** Only the arrival of a bundle made a device look for a correction. And it looked only for changes that are concurrent
with its undo, which a change that becomes held is not.

**Fix.** When a space's access version changes, the device looks at each of its documents in which it has undone something. An
undo's mark names the held changes that it follows, by a hash, and the document is crossed when they are others now. See
[documents-4](documents-4-undos-never-completed-after-snapshot.md).

**Cost.** One read of a row for each such space after each sync. The state lists the held changes, in about a byte each.

**Tests.** `UndoBesideOtherWorkTest.anAdmissionCompletesAnUndo` and `aValueThatAnUndoBroughtBackGoesWhenItsEditIsHeld`.
