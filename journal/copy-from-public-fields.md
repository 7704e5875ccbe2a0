# The customer's copy is built from the public fields

## The problem

0.6.0 made the copy by taking internal fields out. A tester found four things that were left and still depended on them: rows' ids, emptied rows and sections, loose files, and the schema behind `--whole`.
One rule finds them all: two reports that differ only in what is internal give the same copy. A test of that with random forms failed at its second seed.

## The rule

`Disclosure` walks the form's public fields, and keeps no blank. `Issuer` is the one way out, for every layout and option.

| For rows' ids | Outcome |
| --- | --- |
| Key the hash by a secret of the document | On paper. It mends only new imports, and stored ids would still go out. |
| Drop only the ids that look derived | On paper. A program may use the internal key itself. |
| **No ids from a table with an internal column** | Chosen. |

| For files that no field names | Outcome |
| --- | --- |
| Withhold them on every form, from a new level on | The first plan. But the app offers *Add photo* under every report, so a firm with nothing internal would lose photos from its files. And below the level the leak would stay. |
| **Withhold them on forms with internal fields, and ask the history on the others** | Chosen. It needs no level, and a form with no internal field gives the same bytes as before. |

The history is asked since an edit of `$form` changes what is internal. For each such edit, `FormerForm` merges the changes that had not seen it, which takes in an offline inspector's note too.
What was internal there, and would go out now, stops the signing [until it is emptied](emptied-since-the-move.md). An export and import starts a new history, so a report that was moved and then exported is judged by its present form alone.

## What 0.6.0 signed

The copy's digest is sealed, and computed again to issue it. So the old rule stays, as `CopyBySubtraction`, and the digest says which was used. A word in the sign-off could have said so, but the digest does already.

An old copy is refused only if it tells something: an emptied row or section, a derived id beside an internal cell, or a file that an internal field names.
Signing the same version again then replaces the old sign-off, with no reason needed. Otherwise the earlier one would stay the one to issue, also on 0.6.0.

0.6.0 verifies the new copies, since the file's format is the same. It cannot issue them.
