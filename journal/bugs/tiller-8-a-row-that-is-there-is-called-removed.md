# tiller-8: a finding that was removed and brought back lost the focus

Status: fixed.

The tester of the app's newest fixes found it. It came with the fix of [galley-1](galley-1-typing-goes-into-another-finding.md).

**Cause.** An undo writes the row anew, so the device rightly says that the old one has gone.

**Fix.** A row that has gone is then looked for by its id, or its whole content, if just one row had that before and just one has it now.

**Test.** The second half of [tiller-7](tiller-7-typing-goes-into-a-twin.md)'s, which I saw fail without the fix.
