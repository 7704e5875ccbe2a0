# K32: a fetch left out changes that had waited, and rests on its author's word

Status: fixed for the first. The second has no fix, and every read says so.

**Found** while hostile input was tested. A writer sends an edit whose dependency it releases only after a true snapshot was published. Devices with the history show the edit; a fetch did not.

**Cause.** The snapshot covered the edit's bundle, so the fetch did not ask for it, but a snapshot holds only applied changes.

**Fix.** The manifest carries the covered changes that still wait, and the reader applies them. They are encrypted and audited with the rest. Refusing to publish instead would have let one dangling change stop snapshots for good.

**Cost.** Such a fetch reads all the snapshot's pages, to be sure that the dependency is missing.

**What has no fix.** Whether a state is the merge of a history can be checked only by merging that history, short of a proof of computation. The servers cannot read it, and the point of a fetch is not to. So a well-formed lie is shown
until the history arrives. Until then the document is read-only, reads, queries and exports name the snapshot's author, and `export` exits with 1.

Fetching the history whenever it is short would not help, since the liar can pad it. Nor would a second writer's signature, where two collude or there is one writer.

**Test.** `HostileMemberTest.aChangeThatWaitedWhenASnapshotWasMadeTakesEffectOnIt`, seen to fail without the fix.
`SnapshotsTest.aFetchShowsOnlyWhatTheHistoryGives` shows the lie through real servers, and is expected to fail. A history of three changes is enough.
