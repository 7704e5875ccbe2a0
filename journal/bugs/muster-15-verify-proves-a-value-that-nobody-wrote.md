# muster-15: `doc verify` proved a value that nobody wrote

**Found** by the tester of people and sign-off. The exporter showed the report from before a half-held import, and its exported history verified with half of the rows.

**Cause.** For `PieceMark.finished` a held end finished an import, and for a device it did not.

**Fix and test** are those of [muster-16](muster-16-a-removal-leaves-half-an-import.md): both now use one rule.
