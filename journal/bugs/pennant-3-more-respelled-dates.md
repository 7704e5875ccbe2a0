# pennant-3, mooring-8: More respelled dates

**Found by** two testers of the fix of [chisel-7](chisel-7-respelled-dates-double-rows.md).

**How it showed.** With no form, `3-4` came back as `3/4/2027`, `1.10` as `01. Okt`, `04-MAR-27` as `4-Mar-27`, and a time without its seconds. Each doubled a row or overwrote a value.

**Cause.** A text had one reading, with English months. But a spreadsheet also adds the year, and writes in its own language.

**Fix.** A cell has a set of readings, with and without a year, and its row is refused if one is the stored text's. `MonthNames` takes the names from the platform.

**Test.** `MisreadSheetsTest.aRespelledDateIsRefusedAndACorrectedOneIsNot`. The cells were typed; no spreadsheet was run.

**Cost.** A new key such as `3.4.27` beside a stored `3.4` is refused, unless the file lists both.

## Times and months

A third tester found more: `14:30` for `14:30:15`, `2027-03-04 9:30` for `2027-03-04 09:30:15`, and `01/03/2027` for `2027-03`.

**Cause.** A time alone had no reading, lost seconds were found by comparing text, and nothing knew that a month gains its first day.

**Fix.** A time needs no day. If the day is spelled alike and the minute is the same, only other seconds make a correction. The first of a month may also stand for that month.

**Tests.** Ten new cases of the test above failed without it, and so did all five kinds of the seeded `aRandomTimeIsRefusedInAnotherSpellingButAnotherTimeIsNot`. That one also showed `2015-02-10 00:00:00` for `2015-02-10`.

**Cost.** An import cannot change the text `2027-03` to `2027-03-01`, or drop a time's seconds.
