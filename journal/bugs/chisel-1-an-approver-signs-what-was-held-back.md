# chisel-1: An approver signs values that the page held back

**Found by** the tester of imports, forms and the app.

**How it showed.** The caret rested in a finding that a shipmate removed, while also changing the port. The page showed Bergen, and Oslo was signed.

**Cause.** The fix of [quill-1](quill-1-an-approver-signs-what-never-showed.md) knew one way of holding a version back. The press itself let the new one in, before the click read it.

**Fix.** The editor counts the versions that arrive. If one comes between the press and the click, for whatever reason, nothing is signed.

**Test.** `TypingTogetherTest.whatARemovedFindingHeldBackIsNotSignedUntilItHasShown`.

**Cost.** Two more taps in that case.
