# app-1: queued typing landed in the wrong place once edits were held or admitted

Status: fixed.

**Found by** the testers of the browser app, and shown again through the local API by its tester. In their
run, a correction of `heavy pitting` to `heavy rust` gave `Tank rusting 12.5 mm` on the next line, marked
as saved.

**Cause.** `seen` was a list of heads. But what a version shows also depends on which changes before
those heads are held, and the device rebuilt it with the holds of the moment. The same heads can show
three texts in turn: before a removal, after it, and after an admission. Positions counted in one were
applied to another.

**Fix.** A version's name now says what was held (`VersionNames`).

- Bare heads mean that nothing before them was held.
- Otherwise `heads()` adds one more id, a digest of the held set. A private row keeps the set.
- An edit made while something was held gets a row too, so its id alone names what its author saw.

`SeenVersion` rebuilds the version with those holds, and the edit's `SeenMark` names them and not the
present ones. If the set is not known, as on another device, it tries the present holds against the
digest, and otherwise refuses. The history route's `heads` were worked out apart, and fed "go back", so
they now come from `heads()`; the graph's ends are `tips`.

**Ideas dropped before coding.** Refusing whenever holds had changed cannot work with bare heads: a fresh
read gives the same heads, and would be refused for ever. Naming the held changes by author and depth, as
`HeldRun` does, is not exact, since one author can fork. A separate field would have left every existing
caller with the bug.

**A wrong guess.** The first random test passed with the fix taken out. It held work by demoting a device,
which holds nothing until the administrator has synced with a cluster. It now removes the device.

**Cost.** One row read for each head in `heads()` and `editAt`. A row for each edit of a document that has
held changes in its past. An edit whose holds have changed reads the whole history. Heads that 0.2.0 gave
out for such a document are bare, so its pages should store their typing before the upgrade.

**Tests.** `SeenVersionPropertyTest`: callers type unique characters into what they last saw, and send writes
again, beside removals, admissions and crashes. With the held set ignored, 4 of its 12 seeds fail.
