# sextant-1: "Saved" over an edit that an unsent removal gave effect

Status: fixed, by [one rule](status-from-what-the-document-shows.md).

**Found** by the tester of the last fixes to devices. Two administrators removed each other, which held an edit. A third settled it with no link. Her device showed the edit as `saved`, while a shipmate who was up to date had the old value. 0.4.0 does the same.

**Cause.** The fix of [scuttle-1](scuttle-1-saved-over-an-unsent-admission.md) looks only at admissions. Other access records can end a hold too.

**Weighed, not tried in code.** The exact rule asks what the saved records alone would hold, which takes a second state of the space's rights and a search of its log.
Calling every document unsaved while any access record is would mark whole spaces after each grant, and for good if the cluster refuses the record.
