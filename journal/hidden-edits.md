# The last ways in which edits were hidden

The fixes for the fault report left a list of siblings, some known only from reading the code. This is
what became of them.

## Two devices that disagreed

A keep removed every write that it saw, a string too, but no text. The first splice of a string turns
it into text. So the keep first left nothing to adopt, and the splice first left the characters showing.
We had thought that only a hostile writer could do that, since an editor keeps only a slot with no
writes. Both ways of getting there honestly were real:

- The string was held on the keeping device, and admitted later. `KeptStringTest` has that.
- An undo used a keep to drop a rival. A sweep of `ReversalTest` ended with different values on two
  devices in 2 of 18,000 histories, both among false marks. They pass with this fix alone.

| Option | Verdict |
| --- | --- |
| A keep hides the characters, unless it saw their adoption | Argued only. The state would have to remember who adopted. |
| **A keep leaves strings alone, and an undo erases the rival first** | Chosen. The string is a conflict until then. The undo's half also keeps released devices in agreement. |

One order had to lose. So a string that a keep saw and that is spliced anyway now shows, where a
released device may hide it.

## Deleting a document

The deletion still wins, since stored changes keep their value. To know the last editors from the
state, each change would have to compare itself with every concurrent one, and a document can have
thousands of heads. Instead the history is read, and only for a deleted document with a head that is no
deletion. A deleted document is in no list, so a conflict alone would reach nobody: the catalog has a
term for it, and lists warn.

Warnings of an export are apart from its problems. Held work cannot be dismissed, so it would
otherwise make every later export of that space fail.

## An admitted edit that was overwritten unseen

Once someone has built on an edit, later ones follow it even while it is held. Nothing in a change says
whether its author knew of the removal. Only the last option was built.

| Option | Against it |
| --- | --- |
| The administrator writes covered values again when admitting | It misses overwrites that arrive later, flags deliberate ones, and names the wrong author. |
| Edit a version without the held change and all that follows it | A replay for each edit, and wrong wherever the edit touches the later work. |
| **A mark that names the writes which the author saw and replaced** | It cannot help with a removal or a replaced container, since the value would have to change. |

Only documents with a held change in their past pay for it. In `SeenMarkTest`, 20,000 random histories
gave the same value with and without marks, and one state in any order.

## Undo

At 6,000 seeds for each of three properties, `ReversalTest` failed 12 times, where we knew of 4:

| Failures | Cause |
| --: | --- |
| 2 | The keep above. |
| 8 | Corrections never ended. A fork that was to clear lost edits did not depend on them, so each sync brought another. |
| 1 | An insertion into a copy took its place beside a concurrent one that its author had not seen. |
| 1 | Removing an object's last key kept the real object, but not the intended one. |

All 18,000 pass now, and CI runs seven of those seeds.

## Two copies of a restored item

Each device that brings an item back notes that, and after a sync looks for an equal, concurrent item
whose change began by removing the same original. Equality alone would take a shipmate's new reading for
a copy. At first only the later copy's author removed it. The test failed, and we took the cause to be
that a device which only serves a shipmate checks nothing until its own next sync. Now either removes
the later copy, which is safe to do twice.

## Commands that the app sends again

Edits were already repeatable, because they name the version that they edit. Deletions could not use
the page's version: it lacks the page's own photos, which would then be edits that the deletion had not
seen. So such a command takes the device's heads when its turn comes, and stores them in the draft
before it is sent.

A photo was sent again unless the report had it, which brought back one that a shipmate had removed in
between. The page gives each photo a name of its own, so it now asks whether any change ever attached that.
