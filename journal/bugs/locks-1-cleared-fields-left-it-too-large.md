# locks-1: clearing long strings in rows left a document too large

Status: fixed.

**Found by** the tester of the device's newest fixes, who also gave the cause. A desktop set 120 strings of 100 KB to `""` or `null`. The document was then under 3 KB, and a tablet that had once found it too large still refused to read it.

**Cause.** `Foresight.mayShrink` counted a write inside a list only if its new value was a map, a list or a plain string. What matters is the old value, which the change does not show.

**Fix.** Every write that may overwrite something is worth another try.

**Cost.** A document that is still too large is also tried again after an edit that only sets a number or a flag in a row.

**Test.** `ForesightTest.anyValueThatOverwritesAStringInARowIsWorthAnotherTry`. I saw it fail for four of its six values.
