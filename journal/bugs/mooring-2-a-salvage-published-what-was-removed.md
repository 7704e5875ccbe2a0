# mooring-2: a salvage published what its user had removed

**Found** by the tester of the latest fixes. Behind a bundle that rotted, a tablet set a field and attached a scan, and removed both. After the salvage the office had both.

**Cause.** The fix of bilge-7 repeated the writes and only spelled out the removals.

**Fix.** For values, see [mooring-1](mooring-1-a-salvage-invented-a-count.md). `StandingFiles` reads all of a document's orphaned edits first, and only a file that they leave attached is kept. An undone detach keeps it.

**Also.** A change that replaces one of two rival files names the other first. The salvage and the survey before an erasure took that one for the change's own. They now take the last.

**Cost.** If the attaching edit comes back from someone who never got its bytes, the withdrawn file is listed as not sent until it is detached again.

**Tests.** `RandomSalvageTest.whatItsUserTookBackStaysAway` and `SalvageTest.aSealedFileThatReplacedOneOfTwoRivalsIsKept`.
