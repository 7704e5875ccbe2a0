# A voyage's reports lost their space's name for good

**Found** by a tester, with the script `bailiff-4-a-voyages-reports-lose-their-name-for-good.py`. The fix of warden-1 caused it; no release has it.

**How it showed.** A tablet sailed with one of two spaces called `cygnus`, and wrote twelve reports. Ashore the other had one note, and got the name. The reports stayed under `cygnus~id`.

**Cause.** `Namesakes.settle` compared only spaces that had not yielded, so the first decision was the last.

**Fix.** Each administrator's sync weighs them all. One that has yielded takes its word back, by naming itself as its heir, once it has over twice the holder's documents and the holder may yield to it. See [rival rosters](../rival-rosters.md).

**Test.** In `RivalSpacesTest`, `theNameComesBackWithAVoyagesWorkAndDoesNotFollowEachNewLead` failed without the fix. `aTwinThatHasYieldedCannotDrawTheNameToOtherReaders` guards bailiff-3's rule on the way back.

**Cost.** Two notes for a move. While twins exist, an administrator's sync lists their topics, at one seek for each document. That was not timed.

**Left.** The tablet finds its reports under `cygnus~id` until an administrator has synced after it, and it has synced again. They stay there if they are at most twice the other's, or if the other is in use and lacks one of their space's members.
