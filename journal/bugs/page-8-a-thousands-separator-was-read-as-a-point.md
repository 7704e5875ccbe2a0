# page-8, plumb-5: an import guessed at a number and at a key

Status: fixed. Both were found by studies that the project was given, not our own.

## `12,500` was stored as 12.5

**Cause.** Semicolons were taken as proof of a decimal comma. But English sheets are saved with semicolons too. The refusal of `12.500` advised saving with commas, after which it was read as 12.5.

| Option | Verdict |
| --- | --- |
| **Refuse both spellings, and say how to write either meaning** | Chosen. A density of `1,025` must now be written `1,0250`. |
| Let another cell of the column settle the mark | One typed `11,5` among formatted `12,500` would misread all the rest. |
| An option for the decimal mark | It needs a question in the app too, and a wrong answer is silent. Worth building if the refusal proves tiresome. |

Our own export has commas and may have `12.500`, so that stays readable. The seeded test then found a second misreading: a German sheet saved with commas.
Evidence is safe in this direction, since it only refuses: a column with a decimal comma now has its `12.500` refused. A column with no such cell is still read as our export is.

## The key `07` made a second report

**Cause.** A form makes `07` the number 7, which names the report. With no form it stays text. Keys were checked against stored ones only for *lost* zeros.

**Fix.** A new key that equals a stored one by value is refused, unless the file lists both. A choice's label and value are the same fault, so `RowForms` also asks what each published form would make of a new key.

**Cost.** Clause `4.10` cannot be added beside `4.1` by a file that lacks `4.1`.

**Tests.** `MisreadSheetsTest.aNumberInAnyLocaleIsReadAsItWasMeantOrRefused` and `aRandomKeyNamesOneReportWithAndWithoutItsForm` are seeded, and failed without the fixes.
A sample with a form was then saved again in 67 ways. None was misread, and each refusal named its cause.

## Smaller faults, fixed with these

- A key column that the form lacks was stored, so a strict form's reports could never be signed. It now only names them. A table needs its key stored, so there it is refused, unless rows have it already.
- `Sum` and `Average` were offered as rows. They may be real keys, so only a new one under all other rows is refused.
- A field in a section is found by its title, if only one has that.
- The key `.` named a report that no address can reach. A list of refusals that is cut says so.

## What a tester then found

| Bug | Seen | Now |
| --- | --- | --- |
| strake-1 | In a file with semicolons, the key `3,4` was read as 3.4, missed the stored text, and added a row. | A cell that equals a stored key is that key. If the number is stored too, the row is refused. |
| strake-2 | `Average` was stored if any line of two cells followed it. | A summary's word is refused under any other row, and not only under all. |
| strake-3 | `417` makes a new report beside a deleted or erased `00417`. | Deleted names are listed too. An erased name is kept nowhere, so in a space with erasures each new key's likely origins are tried: up to 15 digits with leading zeros, up to 4 trailing ones, and ISO dates. Storing each erased name's shortest spelling would cover more, but not what is erased already, and would keep a trace of it. |
