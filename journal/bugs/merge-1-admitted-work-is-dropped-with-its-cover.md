# merge-1: admitted work is dropped once the overwrite that covered it is held

Status: fixed.

**Found by** the simulation, at seed 1395 of c5a2de0e, once in 1,799 seeds, after `Shown` had been made stricter.

**How it showed.** A's edit is held. B overwrites its section without seeing it. A's edit is admitted, and a conflict offers it. C, to whom the section looks empty, writes a key on the way to A's edit.
Then B's overwrite is held too. The conflict goes, and C's write counted as having replaced A's edit, which was then only in the history.

A first script did not show it: B's overwrite must *follow* the held edit, which takes a shipmate who built on that before the removal. Otherwise the two are merely concurrent, and both stay.

**Cause.** "C had the edit in its past, and not held" was taken for "C could see it". But B's overwrite hid it, and the conflict lay at B's place, further up, where C's write settled nothing.

**The same without any admission.** `NoEditIsLostTest` excused this shape. With the excuse gone, 1 of 24,000 histories failed (seed 5140), and it had no hold in it: B removes a section while A edits a row
inside, C writes the list's key in what is left, and a fourth removal of that list takes the row out of the conflict. Holding or undoing B's removal lost the row too.

**Fix.** One rule for both. A `Veil` is a removal or overwrite that hid work which its author did not have. A write strictly beneath one that stood for its author does not replace that work (`Replacements`).
While the veil is in effect the work is offered at the veil's place, so that one choice settles it. Once it is held or undone, nothing in the state points there, so `LiftedVeils` reads those places from the history.
Nothing new is written for that, so old documents are mended as they are read.

One form was left, which a new random test of going back found at seed 1253: a concurrent overwrite of the section ends the veil's conflict, and the write beneath has erased the state's last trace of the row. Noting that
trace when it is erased would depend on the order of arrival. So the writer, who knows, adds a `BeneathMark`, and the state keeps that place until someone who saw the mark overwrites it. Earlier releases wrote none, so in their documents this form stays.

**Wrong guesses.** The plan had been to keep held changes' marks in the snapshot; that would have missed the form without marks. The first version found the edit and dropped it again, in the check "its version is
what the remover had". A random workload of writes in one section, with many holds and admissions, did not meet the bug in 25,000 histories of the old code, and was not kept.

**Cost.** Listing the conflicts of a document in which someone built on a held change reads its history once more, and twice if that change removed a key or had a mark. The result is kept.

**Tests.** `SeenMarkTest.aWriteBeneathACover...` and `norDoesAWriteBeneathARemoval...`: six of their eight cases were seen to fail without the fix, as were seeds 1253 and 5140, which `NoEditIsLostTest` now always runs.
