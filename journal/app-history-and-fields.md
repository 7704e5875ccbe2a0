# History, one-line fields and double taps in the app

The cases are from the fault report.

## What a row of History stands for

Going back to the top row after a merge removed a shipmate's finding. A row stood for one change and its own
past, and after a merge no single change has the whole report in its past.

A row now stands for itself and all rows below it. So the top row is the present, and going back takes back just
the rows above. Its words still come from the author's own view, the versions just before and after the change. In
the list's order, the loser of a conflict would show no difference, and the winner would seem to have overwritten a
value that its author never saw.

That takes up to 60 versions for 30 rows, and `readAt` decrypts the whole history for each. `readVersions` decrypts
once, and merges afresh only where a version does not include the one before. The page compares them, since only
it knows the form's words.

## Going back

It was a patch that replaced the whole value, so it could not name photos, and it paired findings by position: a
shipmate's "Rectified" landed on another finding. I weighed two ways.

| Way | Outcome |
| --- | --- |
| Undo every later change | Not built. It is exact about which list item is which. But a finding that was removed and brought back is a new item, so going back past that would replace it with yet another copy, and part it from a shipmate's edit. |
| `put` the old value, and set the attachments | Chosen. `put` now pairs rows by `id`, which the app gives every finding, and copies keep it. The browser test of this still failed until that pairing was in. |

It is an edit of the version that History showed, so what arrives while the sheet is open is not taken back unseen.

## One-line fields

They were spliced, so "Oslo" and "Bergen" became "OsloBergen". Each key now writes the whole value. That alone has a
trap: if the shipmate's entry arrives in mid-word, the next key overwrites both and settles a conflict that nobody
has read. Holding back shipmates' edits until the field loses the focus would hide the conflict, and keep the badge
from ever reaching "Saved". So the field keeps the user's own entry, and further keys follow the user's previous
change and not the merged version. The conflict shows at once, and stays.

## Double taps

Disabling a button after its tap does not help: the bin or the option is gone by then, and the second tap hits the
next one, which has slid into its place. So one listener ignores any tap within 500 ms and 24 px of a tap on a
button or a tick box. Undo and Redo are exempt. Those two numbers are a judgement, and were not tried on a tablet.
