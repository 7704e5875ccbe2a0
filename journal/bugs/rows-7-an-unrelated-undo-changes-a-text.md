# rows-7: an unrelated undo changes a text that had a rival

Status: fixed.

**Found** by `NoEditIsLostTest.inOnePartOfAReport` at seeds 9074 and 9094, beyond those that CI runs. In the first, two words change places in an offered text. In the second, an offered text gains the words of an old rival.
A random test of overwriting, typing and undoing in one string shrank that to stories of eight to twelve steps, about once in 1,000 seeds. In one, the shown text gains the rival's word.

**What they share.** Most have two overwrite a string while apart, with an undo in one version, and then typing in the one that shows. The real and the intended document then disagree on whether the other version is part of the text,
and the next undo of anything writes, or offers, the intended one. No story lost a word that showed; in one, a rival that the typist had seen was no longer offered.

**Cause.** Not established. `Translation.dropUnshown` decided what a splice left out of the intended text, and was the suspect.

**Fix.** There is no intended document any more, and an undo writes only where its edit did: see [undo.md](../undo.md).

**Test.** `UndoCasesTest.anUnrelatedUndoLeavesATextThatHasARival`. Every story of `AtSeaTest` also ends with an unrelated undo.
