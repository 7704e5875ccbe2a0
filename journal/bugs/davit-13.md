# davit-13 and davit-12: files of one name

Status: open. This is its tester's account; no fix has been tried.

A write to one file of a contested name attaches the others again (`Attachments.separate`), and that undoes a shipmate's concurrent removal (13).
`Attachments.list` hides a rival whose content is also under its own listed name. So "keep both" against "keep the second" gives no conflict, and removing
that file answers 200 but only uncovers the rival (12). Going back then leaves it attached too (`random-clients.py 3 200 long`).
In a table of all 49 pairs of choices, removals and replacements, "keep the second" against "remove the first" listed one file twice, with no conflict.
The page gives photos unique names, so these need the command, the library or the API.
