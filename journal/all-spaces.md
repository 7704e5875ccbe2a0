# One view of all spaces

## The problem

Each index and feed covered one space. In a trial of 0.3.0 (not my own run), a loop over 5,000 ships
with one report each took 1.2 to 1.4 s for each search, and loading a warehouse took a call for each
document. The goal was a page in under 100 ms from 5,000 spaces and a million documents.

## One catalog

| Option | Outcome |
| --- | --- |
| Ask each space's catalog, and merge | Not built. The trial's loop is its floor: 0.25 ms for each space. |
| A catalog that follows the spaces' own feeds | Not built. It would write two entries for each document, and mostly merge it twice. |
| **The same catalog, with one row of progress for each space** | Chosen. Postings, sorting and the feed needed almost no change. |

## Knowing which spaces to look at

A catalog finds changes by comparing a space with its last view. For 5,000 spaces that takes 1.1 s of CPU,
which cannot follow every write.

- The store's own feed lists only spaces whose logs grew. An ack, a key or an unsealed edit changes what shows too.
- A call from every writer would be missed by the next writer that someone adds.
- **Chosen:** watch the keys of the rows that are written. Each names its space. The revocation list, the cluster's map
  and a rollback count as writes to all. An edit and a query then take 6 to 12 ms of CPU.

This is kept only in memory, so the first query after opening still pays the 1.1 s, and so does every command. Storing it would add a row to
every sync's writes. The model test of queries checks this view after each kind of event, with crashes and restores.

Listeners use the same knowledge. Before, each write made every space's listener look. That gain was not measured.

## What the measurement changed

A rare word was the slowest query: 38 and 57 ms of CPU in two runs, for about 140 matches. Sorting walks the index until the page is
full, so the rarer the matches, the more it passes. Reading the matches and sorting them is cheaper up to about the square root of the number of documents. With that
threshold in place of 64, it takes 7 ms.

The live heap after reading the whole feed was 72 and 46 MB in two runs, under a limit of 256 MB. It is not quite constant: a set of documents takes a bit for
each, and sorting or counting takes up to 8 bytes for each document that shares one value, until the query ends.

## What failed

At a load of 107 on 32 cores, a sync of all 5,000 spaces could not finish its last round within the lease, and said so. Syncs of 7,000
spaces completed at a load of about 65. Head office's device needs a machine that is not starved.

Erasing or freeing one space deletes the whole view. Deleting only its entries would leave their words in the tree's branch pages.
