# Seeing the reported faults in release 96df573

Many tests of the fixes use calls that the release lacks, so they had never failed there. We repeated
those cases against it: by its command line and three real nodes, by a small Java program, and by
running today's browser tests on a copy of its source.

| Steps | The release gave |
| --- | --- |
| Demoting a writer whose acked edit the administrator had not seen | The document was gone for a member |
| Moving an inspector with unsent work to another ship | Her sync exited with 75, and none of her work was held |
| Saving a list without its first row, while a shipmate notes the second | No note, and no conflict |
| Replacing 12 with 9 and with 8 | "98 mm", and no conflict. In the app, "BergBerg". |
| Removing an item while a shipmate edits it | An empty list, and no conflict |
| Two files under one name | One listed, and no conflict |
| Undoing a write over "see log" and an increment | Still 7 |
| Both authors undoing their overwrite of 12 | 11, in conflict with 10 |
| `Ålesund` in both spellings | Two documents |
| Restoring three replaced nodes from backups | "Up to date" without an acked document |
| The `cluster lost` that `status` suggests, with one node down and one wiped | Accepted without `--accept-data-loss` |
| Delivering a file without a grant's notice | The grantee was "up to date" without the space |
| Twenty photos and a reload; typing while the process is paused | One photo; "On this device only" |
| Going back in History | A shipmate's tick on another finding, and no photo restored |
| Double taps on a bin, an option and New report | Each acted twice |
| Importing 10,000 small reports, and saving a list of 90,000 rows, with 128 MB | Each died with a stack trace |
| A timeout of 1 s with two nodes down; one of `Long.MAX_VALUE` | 58 s, and an exception; not up to date |

We did not repeat the listener that throws an `Error`, or the list of 1,100 rows.
[exact-comparison.md](exact-comparison.md), [saved-work.md](saved-work.md) and [tablet-heap.md](tablet-heap.md)
have the other cases.
