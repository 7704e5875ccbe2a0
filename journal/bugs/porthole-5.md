# porthole-5

Status: open. `known-bugs/run porthole-5` shows it.

**Found** by the tester of the app's fixes. The page's *Restore held edits* can change other reports without naming them.

**Cause.** `editor.js` always sends `other_documents`.
