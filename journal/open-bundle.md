# Where an edit waits until it is signed

## The problem

Each edit must be durable at once, but is signed only with its bundle. Sealing lies on the timed path
of every sync, usually just after the store was opened, with 2,000 changes waiting. Loading a document
must also find its unsealed changes, however long the device has been at sea.

## Options

One-off runs of 2,000 edits to 500 documents on SQLite without fsync, then reopening and sealing.
Thread CPU time, the median of the last 20 of 40 rounds, twice, on a busy 32-core VM. The first row is
the same code with `OpenBundle.PAGE_BYTES` set to 0.

| Option | An edit, µs | Sealing after reopening, ms |
| --- | --: | --: |
| A row for each change | 42, 42 | 14.8, 14.3 |
| **Append to a row of up to 3,000 bytes** | 36, 32 | 6.6, 5.9 |
| Rows keyed by document | Not built. Sealing would sort them back into nonce order, or pay 12 bytes a change. | |

We expected rewriting a row at each edit to cost a little, since SQLite writes a whole page either way.
It came out cheaper than inserting one.

A space's open bundle is sealed as soon as it is full. That packs exactly as sealing at the next sync
would, and bounds both the scan on loading and the work left for a sync by one bundle a space. With a
bundle limit of one, each change is therefore signed when the next is made, not during the sync.

## Nonces and keys

The nonce counter is never stored. Each opening of the store draws a new start, so a restored or cloned
tablet has nothing to repeat. It costs 12 bytes in a bundle for each opening.

Each document has its own key in an epoch. The reason is export: with one key for the space, a history
could be handed over only unreadable, or with the key to every other document.

## A change sealed twice

A restored tablet may seal a change again, and a removal may keep one of the two bundles and hold the
other. The merge ignores a second copy, so the order of arrival would have decided. The rule is that
the change is in effect if any of its bundles is. A replay that applied a held copy first starts again.
