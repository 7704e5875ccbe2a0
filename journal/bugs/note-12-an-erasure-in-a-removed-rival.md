# note-12: an erasure in a removed rival was not offered

**Found** by the Figures fuzzer, seed 76038983. Two people overwrite a text while apart. One of them gets both versions, and erases in the one that shows.
Meanwhile its author removes that version, gets the other, and types in it. No conflict offered the erasure.

**Cause.** An erasure counted as lost only if its author had none of the writes that are left. This author had the surviving write, but had erased in its rival.

**Options.**

- Store, with each eraser, the write that it erased in. That changes snapshots, and an erasure of typed characters names no write.
- Compare the ranks of the writes that the eraser had. That cannot tell whether it also had the removal.
- Ask whether any character that it erased is still in the text's record of erasures. An overwrite drops those that it had, so none is left exactly when the erased version is gone.

We took the third. The record is searched from its end, so the usual answer takes one step. A backspace that names the seed again, as for note-11, now also keeps other authors' erasures on offer.
`UndoCasesTest` has the case, which failed before.
