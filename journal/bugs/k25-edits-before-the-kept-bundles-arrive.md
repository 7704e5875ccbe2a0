# A removed tablet's edit showed, with no warning, where the kept bundles were missing

Status: fixed.

This was inferred from the project's own record, and then shown by a script: a device has a removal from an access-only sync, and takes a
forked edit from the removed tablet's file.

**Cause.** Until one of the bundles that a removal names is here, a fork cannot be told from the kept history, and
[holding both](../saved-work.md) had turned a saved `CRACKED` back into `sound`.

| Option | Verdict |
| --- | --- |
| Hold what arrives after the removal | Argued only. Every first download has the records first, so one that broke off would hide saved work, which `SavedWorkPropertyTest` forbids. |
| Put the length of the kept history in the removal | Argued only. A fork from an older copy is no longer. |
| Name every kept bundle | Ruled out before, for its size |
| Say so at each read | Built |

**Cost.** While a space is in that state, a document's warnings take a pass over its bundles. Lists and queries do not mark such documents.

**Test.** `LateWorkTest.anEditThatARemovalCannotYetBeTracedPastComesWithAWarning`.

## Holding it

The first row of that table was too wide. A first download comes from the cluster, whose logs have the kept history before any later fork. So only a bundle that a *shipmate or a file* brings
after the removal is held, until one of the named bundles is here. The outbox already knows which those are.

A fork that the device took before it heard of the removal still shows, with the warning, until a full sync. It cannot be told from saved work that was shown before.

**Cost.** If a shipmate's transfer breaks off between the removal and the bundles that it names, those that did arrive are reported as held until the rest come. `SavedWorkPropertyTest` does not
see that, since it delivers items as the cluster does.

**Test.** `LateWorkTest.aForkFromAShipmateIsHeldWhileTheKeptBundlesAreMissing`. I saw it fail without the fix.

## By the records

That made what is held depend on the way by which a bundle came, [against P3](checks-2-members-differ-during-a-demotion.md). A note before the removal now has the first 8 bytes of each kept bundle's id, so a fork is held whenever and however it came, and no kept bundle is.

**Cost.** 8 bytes a kept bundle, for every member. Past 8,192 bundles there is no note, nor is there for an earlier release's removal. A fork then shows with the warning, also one that a shipmate has brought.

**Test.** `TestimonyTest.aForkIsHeldWhetherItCameBeforeTheRemovalOrAfter`. I saw it fail without the fix.
