# merge-2: the real and the intended document offered different versions

Status: fixed.

**Found** by `ReversalTest` with `-Dmerge.seeds=40`, while K27 and K30 were fixed. It was not settled whether the product or the test was wrong. It was the product, twice. Seed 850 no longer failed; 1002 and 3612 did.

**Seed 1002.** The title misled: nothing was crossed. A clash has one side for each concurrent edit, and `Stretch` followed each side to its *one* last edit. If two people typed on in the same side, apart, the earlier of
them belonged to no side, and so was blended into every version. An undone letter only made the real document find an earlier clash than the intended one. Now each last edit of a side is a side.

**Seed 3612.** Two devices made the same choice, and one then overwrote the place. The other's copy counted as an edit inside what was overwritten, so a conflict offered the list doubled. The intended document has no conflict
there, and the correction left it because the *suspect* was in both. `Intended.isMoot` now asks for the conflicts themselves where twins were paired, and the correction settles such a place.

**Tried and taken back.** Of 12,000 seeds, twice what the manual's command runs, 9155 and 10663 fail, as they did before. Two choices write the same string, someone types in it, and the real document then offers the untouched
string in a needless conflict. Undoing the choice that settles it brings back none, or one more outcome. No edit is lost and no value is wrong. I let a splice erase the equal string: before adopting the shown one, that emptied
the intended text; after it, two typists got a false clash, and a third who had typed in the erased copy would lose its context. A needless conflict is the lesser harm.

**Tests.** `TextConflictTest.twoWhoTypedOnInOneSideOfAClashAreEachOffered`, and both seeds, which `ReversalTest` now always runs. All three were seen to fail on the old code.
