# merge-1: admitted work is dropped once the overwrite that covered it is held

Status: open. No fix has been tried yet.

**Found by** the simulation, at seed 1395 of c5a2de0e, once in 1,799 seeds, after `Shown` had been made stricter.

**How it shows.** A's edit is held. B overwrites its section without seeing it. A's edit is admitted, and a conflict offers it. C, to whom the section looks empty, writes a key on the way to A's edit.
Then B's overwrite is held too. The conflict goes, and C's write counts as having replaced A's edit, which is then only in the history.

A first script did not show it: B's overwrite must *follow* the held edit, which takes a shipmate who built on that before the removal. Otherwise the two are merely concurrent, and both stay.

**Cause.** Only marks in effect are read, so nothing remembers that the edit was out of C's sight. `NoEditIsLostTest` excuses this shape, since C could see the edit in a conflict.

**A fix to try.** Let `BlindEdits` read the marks of held changes too, and hand their cleared places to `UnseenEdits`. There a clear should not replace a step that lies below a now-held clear which missed that step, and
which its author had in effect. Snapshots keep only the marks in effect, so they need a new version.

**Test.** `known-bugs/run merge-1`, which is expected to fail.
