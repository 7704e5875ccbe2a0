# A removed tablet's edit showed, with no warning, where the kept bundles were missing

Status: partly fixed. Every read of the document now warns, but the edit still shows until a full sync.

This was inferred from the project's own record, and then shown by a script: a device has a removal from an access-only sync, and takes a
forked edit from the removed tablet's file.

**Cause.** Until one of the bundles that a removal names is here, a fork cannot be told from the kept history, and
[holding both](saved-work.md) had turned a saved `CRACKED` back into `sound`.

| Option | Verdict |
| --- | --- |
| Hold what arrives after the removal | Argued only. Every first download has the records first, so one that broke off would hide saved work, which `SavedWorkPropertyTest` forbids. |
| Put the length of the kept history in the removal | Argued only. A fork from an older copy is no longer. |
| Name every kept bundle | Ruled out before, for its size |
| Say so at each read | Built |

**Cost.** While a space is in that state, a document's warnings take a pass over its bundles. Lists and queries do not mark such documents.

**Test.** `LateWorkTest.anEditThatARemovalCannotYetBeTracedPastComesWithAWarning`.
