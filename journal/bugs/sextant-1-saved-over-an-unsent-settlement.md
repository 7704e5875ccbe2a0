# sextant-1: "Saved" over an edit that an unsent removal gave effect

Status: open. `known-bugs/run sextant-1` shows it.

**Found** by the tester of the last fixes to devices. Two administrators removed each other, which held an edit. A third settled it with no link. Her device showed the edit as `saved`, while a shipmate who was up to date had the old value. 0.4.0 does the same.

**Cause.** The fix of [scuttle-1](scuttle-1-saved-over-an-unsent-admission.md) looks only at admissions. Other access records can end a hold too.
