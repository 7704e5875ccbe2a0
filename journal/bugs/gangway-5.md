# A meeting freed the name of a saved report

Status: fixed.

**Found** by a tester, with `gangway-5-after-a-meeting-a-new-report-takes-an-old-ones-name.py`. A newcomer's new report ended up in the office's signed one.

**Cause.** `Coverage.readFromShipmate` forgot the cluster's list of documents, whatever the shipmate had. A space that was behind in any other way let every name be taken.

**Fix.** `Joining.isMetBy` must hold first. In a space that is behind and not joining, a name that is not here goes through `Documents.requireWhole`, which refuses. See [what is here](../what-is-here.md).

**Test.** `HoldingStoriesTest.aShipmateWhoLacksAReportDoesNotFreeItsName` and `inAFreedSpaceNoFormIsRetiredOrPublishedAndNoNameTaken`, which failed without the fix. `JoinPropertyTest` checks it after every step.

**Cost.** A newcomer whose shipmate lacks a document that is not among the newest 48 can read the older reports, but must fetch one to edit it. A device whose first sync broke off before a short space was whole cannot start a report there until a sync or a shipmate has ended that.
