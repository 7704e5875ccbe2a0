# Undo by a second merge

This was the design from 0.1.0 to 0.3.0. [undo.md](undo.md) says why it was replaced.

## The problem

Undo must work after shipmates have edited around the edit, after a restart, and for every kind of
operation. The merge keeps no overwritten values and no deleted text, so its state cannot say what an edit
replaced.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Save the value as of `readAt` before the edit | It wipes out everyone's later work. |
| Record an inverse with each edit | Each keystroke pays for it, and positions and ids must be carried over later edits, with a rule for each kind of operation. |
| A new operation that cancels a change | It changes the format, and a device that has only a snapshot lacks the values to restore. |
| **Merge the history again with the change held, and write the difference** | |

Holding already existed for removed members: a held change has no effect, but its characters and items stay
as places, so that what others built on them still shows. That is the meaning that undo needs, and the merge's
property tests cover it. The two versions number their elements alike, so their difference is exact, and it
is written with ordinary operations.

## Undoing several in a row

An undo puts back copies, with new ids. Two simpler plans failed on paper:

- Hold only the target. The previous undo wrote the target's value again, so holding it changes nothing.
- Hold every undone edit and every undo. Erase "abc", undo, erase the copy's "b", undo: the last edit
  touched only a held copy, so it seems to have done nothing.

So only the edits *after* the target that cancel each other are held in both versions. Their difference is
then carried to the present document, by id where one survives and by value among the copies. If a shipmate
has changed a copy, no match is found and it is left alone.

The stacks are not stored. They follow from the device's changes in order, and one private row for each undo
or redo. An ordinary edit pays nothing.

## Cost

At first it read the whole history, and merged it two or three times. One-off runs on a text typed one change at a
time, the median of seven undos in a row, twice, on a 32-core VM at load 40 to 85:

| Changes | Undo, ms |
| --: | --: |
| 1,000 | 24, 34 |
| 10,000 | 136, 157 |
| 100,000 | 589, 472 |

That is fine for a report and slow for a long log. A device keeps only its newest snapshot, but makes one only
every thousand changes or more, so the edit to undo nearly always follows it. The versions are then merged from that
snapshot, and the stacks built from the changes since, which have the same tops. Anything that reaches further
back, or a held or waiting change, falls back to the whole history. [slow-calls.md](slow-calls.md) has the gain.

## Checks

`UndoTest` mixes edits of all kinds with undos and redos, while a shipmate types into the same text and
list. Each undo must return to the earlier value, and lose none of the shipmate's marks. 2,000 seeds passed.
With the cancelled edits left in effect, 17 of its 32 cases failed. Two thirds of the seeds now have a snapshot before
or among their steps, and a copy of the device without it must make each undo and redo alike.

## Undos that meet

The design above failed on several devices. The fault report (its figures, not mine) found two cases. An
increment that had raced a string made a later undo do nothing, in about 1 of 70 short random histories: the rule
"someone edited inside the new value" took the old increment for such an edit. And when 12 was overwritten with 11
and 10 and both authors undid, each wrote the other's value back, since only its author knew an undo for one.

`UndoModelTest` came first. Three devices edit, undo, redo and sync at random, and a model that treats an undo
as a switch says what must show. The released code failed 128 of 200 seeds on two fields, and 66 of 200 on a text or list.

| Option | Outcome |
| --- | --- |
| A merge rule that cancels a change | Not built. Released devices would show another value, so the first undo in a space would have to shut them out. |
| Write the old value as a hidden loser, by choosing the undo's dependencies | Right on paper for two concurrent writes. For three writes in a row, the order that the losers need has a cycle. |
| A mark that released devices ignore, the old difference, and a second pass to the merge with all undone edits held | 10 of 200 field seeds and 40 of 200 sequence seeds still failed, and 61 of `UndoTest`'s 200. The second pass had to skip every place where an edit named a copy, and got one kind of them wrong. |
| **The mark also names each copy's original, and that merge translates edits of copies to the originals** | No failure in 300 seeds of each. It replaced the old difference altogether. |

I had expected the third to be enough, since copies seemed a corner. They are not: any undo of an erasure makes one.

Two undos that cross cannot be right by any merge of ordinary writes, so their authors write a correction after the
sync. Only authors do, or every writer in a large space would. I first let just one of them add text, since two would add it
twice. With families that needs no leader: both remove the same duplicate next time.

A write overwrites all that it saw, so undoing the winner of three rivals would drop the third. That write now goes in a
change that does not depend on the rivals.

`ReversalTest` draws nested edits of every kind. "Undo everything, and the start is back" passed at once. "An edit, its undo
and its redo change nothing" failed 12 of 1,500 seeds, for three reasons:

- An insertion names its right neighbour, often a hidden one whose original lies elsewhere. It now follows its left one.
- Of two concurrent copies of a string, the loser counted as shown, so erasing from the winner did not count.
- The first splice of a string erases rival text. The translated one did not.

That left 1 of 1,500. The new conflicts over text and removals then showed in 7 of 150 seeds after everything had been undone,
so a correction now settles those that the intended document lacks.

A sweep of 6,000 seeds then failed that property 14 times. In most, the intended text took in a rival string that the splicing
author had never seen in it; the translation now erases such rivals as the editor does. 4 still fail. Of the two that I read, one
swaps two concurrent runs in a restored text, and one loses an empty object. `UndoModelTest` failed 1 of 10,000 histories, and there
the model was wrong: a device had removed one of two copies that crossing undos had made. The test no longer draws that.

The first mark reader trusted its ids. With random false marks, 540 of 1,200 histories threw in a later undo or correction, because
a mark can name the start of a list. Those entries are now skipped.

On one document of 100,000 keystrokes, the local API's median undo went from 83 to 106 ms, and a redo from 48 to 62
(`ApiBenchmark`, one run each, at load 40 on 32 cores, so within the noise).
