# office-7: a file passed its check, and was then imported only in part

Status: fixed.

**Found by** the tester of office work. Three readings were to replace 60,000. The check passed, and the import refused
that line and wrote the others.

**Cause.** The edits were tried on an empty document. Removing the present value took more than a change holds.

**Fix.** They are tried on a copy of the present document, in a check too, and removals are split like the rest
([office-3](office-3-large-import-replaces-everything.md)). A document that was only fetched is now a bad line
at the check, and not only at the write.

**Test.** `LargeImportTest.aSmallValueReplacesOneWhoseRemovalTakesSeveralChanges`.
