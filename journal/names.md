# Names that collide

The fault report found two ways for one name to mean two things. None of the options here was timed.

## Two files under one name

The merge already kept both writes. Only the latest could be read.

| Option | Why not |
| --- | --- |
| A call that reads a rival by its change's id | Reading, `isDownloaded`, fetching on a metered link, the command, the local API and exports would each need a second form. |
| Rename one file when the conflict arrives | Every device would write, and readers cannot. |
| **List the rival under a name made from a hash of its reference** | |

The name is a function of the changes, and needs no part of a snapshot but its root. Since the files look independent, a write
to one first pins the others under their listed names. Otherwise deleting one photo would delete two.

Equal content cannot be told: each file has a random key, and released devices refuse a reference with a digest added.

## Composed and decomposed

A document's id is a keyed hash of its name's bytes.

| Option | Why not |
| --- | --- |
| Always compose | Documents stored decomposed could not be opened. |
| Merge the two histories | A change that depends on the other id's changes would wait for ever on a released device. |
| Copy a decomposed document to the composed id | A released device goes on writing to the old one. |
| Of two, open whichever is not deleted | `doc delete` and then `doc undo` would act on different documents. |
| **Take the first stored of: as typed, composed, decomposed. Otherwise compose** | |

A handle decides only once something is stored, since a sync may bring either. Attachments are keys of one map, so
there both spellings can be one name, and a pair is an ordinary conflict.

An older export can hold both spellings. Refusing the second line would refuse the whole file, so it gets a number.

With a released device and real nodes, both versions edited one decomposed document, and showed the same after an undo.
