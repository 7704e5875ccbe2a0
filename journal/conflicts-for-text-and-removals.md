# Conflicts for garbled text and for edits to removed things

The fault report had two silent results. Replacing 12 with 9 and with 8 gave "89 mm", and an edit to a
list item that another device removed vanished. Stored changes had to keep their values, and a change
could get no new operation. So both had to become conflicts that any device derives from the changes
it holds, with or without a snapshot.

## What the state must remember

A removal can be applied and snapshotted weeks before the edit arrives, and version 1 of a snapshot
kept nothing of either kind. We weighed these without building the first two:

| Option | Against it |
| --- | --- |
| Derive everything from the history | Every query's "has conflicts" would replay each document that was ever edited concurrently. |
| Keep all removed content in the state | A 43 KB list that is overwritten 1,000 times would keep 43 MB. |
| **Detect in the state, and read content from the history** | Chosen for lists and keys. An item keeps its last editors, and a removal keeps those that it did not see. |
| **Keep erased characters** | Chosen for text. Without them, deleting "two " beside a changed "three" cannot be told from two changes to one word, and such harmless pairs would cost a replay for ever. |

Snapshots became version 2. Old ones are caches, so they are ignored and made again, and the query
index reads each document once more. A writer now looks for the newest snapshot *of its version*: by
reading, old and new devices would otherwise have replaced each other's at every sync.

`MergeBenchmark`, before and after, run side by side on a 32-core machine at load 40:

| History | Snapshot bytes | Making one, ms | Merging 2,000 late changes, ms |
| --- | --- | --- | --- |
| 100,000 keystrokes | 3,286,202 → 3,443,922 | 20 → 44 | 2.0 → 2.6 |
| 100,000 edits of the port mix | 4,997,025 → 5,318,860 | 58 → 73 | 22 → 20 |
| 100,000 field edits | the same | 13 → 22 | 0.9 → 0.8 |

The last row holds no text or list, so much of its difference is probably the machine's.

## When text clashes

"Both erased one character" is too narrow: 12 → 22 against 12 → 13 gives 23 with no character in
common. So the unit is the word. Where the last edits between two shown separators are concurrent, a
three-way comparison widens each side's edits to whole words, and overlapping ones clash unless the
merge equals one side. Any later edit there is then the single last edit, which settles it with no new
operation. To keep "89" as it is, a device types a character and erases it in one change.

Choosing "9" erases the 8 and types nothing. Retyping the word would turn two devices that choose
alike into "99".

A splice now puts its new text after the first character that it replaces. Before it, a word that
another device inserted in front was a sibling, ordered by hash: "goodvery ".

## What the tests found

1. Snapshots differed between devices, twice. A range erasure was counted against characters that its
   own change typed later, and an overwrite against those that its own change wrote later. "A change
   saw itself" is too coarse once effects are worked out after the fact.
2. `put` aligned on spaces, so "12" → "about 9 or so" became two splices and one author's version was
   offered as "about nearly 8 9 or so". It now joins edits that only a space parts.
3. The property "without a conflict, no word that nobody wrote" passed CI's 300 seeds and failed at
   seed 608: one device prefixed a digit, and another inserted a word at the same place. It then failed
   at 2,849: erasing " 3" from "3 32" joins two words, and we had guessed that this need not count as
   changing the first. It now passes 30,000.

Two insertions at one place stay quiet unless they alter a number. That is how two people add to the
same notes.

## Overwrites that were quadratic

Each overwrite searched all that earlier ones had left standing. A container in which more than 32
things outlive an overwrite now files them in chains of changes that follow each other, and an
overwrite takes only the seen start of each chain. One device made 20,000 additions and another 20,000
overwrites; these are single runs of the merge:

| Container | Before | After |
| --- | --: | --: |
| Map | 26.8 s | 0.23 s |
| Counter | 5.5 s | 0.10 s |
| List | 3.0 s | 0.08 s |
| Text | 51.0 s | 0.07 s |

The fault report named the first two. The test counts ancestry questions, not time.
