# An item that two devices brought back stayed twice

Status: fixed.

**Found by** the project's own record; the tester of known bugs wrote its script. Two tablets settled one conflict while apart, and
both brought the row back. One then edited its copy. Both rows stayed, with no conflict.

**Cause.** A removed item returns as a new one. The later copy was removed only by its own author, and only while the two were equal.

**Fix.** A choice that inserts items has a mark. Two such choices at one place, neither of which saw the other, make the document
[crossed](k27-crossed-undos.md). In the intended document the later one's items are copies of the earlier one's (`Twins`), as an
undo's are, so edits of either act on one item, and the usual correction leaves one. Items inside are paired by `id`, or else by their
whole value. This also covers two choices of a whole list, which used to double every row. `SecondCopy` is gone.

**What failed.** A splice of one chooser's string made the other's equal string a rival. My first rule dropped any equal rival, and
`ReversalTest` showed that an undo then lost ordinary conflicts. It now holds for choices only. The same test showed that a rebuilt
value lost its items when the first of the two choices was left out of the replay, so left-out changes are now held instead.

**Left.** An edit of a field that both choices wrote, made before they met, is a conflict with the other's unchanged value. Choices
that 0.2.0 made have no mark, so a double of theirs stays until someone removes it.

**Cost.** The state keeps about 15 bytes for each place where such a choice was made.

**Tests.** `TwinsTest`, `UndoBesideOtherWorkTest.anItemThatBothBroughtBackIsOneWithTheEditsOfBoth`.
