# Forms, and CSV

## Problem

The app had one form, written in JavaScript, and took "banana" as a freeboard. A firm needs its own, checked in the same way in the app, the command and the library.

## Options

These were reasoned through; only the chosen ones were built.

| Question | Chosen | Passed over |
| --- | --- | --- |
| Where a form lives | A mark in a change of one nameless document for each space. It counts if it was made under an admin's grant, which is the rule of a [sign-off](sign-off.md). | An ordinary document: writers could edit it, two admins' versions would merge into a third, its keys would be sorted, and it would show among the reports. |
| What names a version | A digest of the schema | A number, which two admins at sea would both take. |
| The validator | `dev.harrel:json-schema`: 207 KB, with no dependencies, and it reads Gson's trees. | networknt's, which would bring Jackson onto every tablet. |
| Checking while typing | The page asks the device, after each pause. | A second validator in the page, which could disagree with the sign-off. |
| Conditional fields | Plain `if` and `then`. The page shows such a field when the device says that it is required. | A second language of conditions for the layout. |

## CSV

The roster's reader already found the header and the separator, so both now share it. Two choices lean to losing nothing: an empty cell clears nothing, and `1.234` in a file with
semicolons is refused, because it is a thousand in Germany and about one in Switzerland.

A sample was saved again in 72 ways. Two were misread with no warning: a total row and a trailing line each became a row. Both are now refused. Other date formats and thousands separators are refused by row, with the cause.

## Times

Single runs in the library, in milliseconds, on four cores of a busy machine. They show how the cost grows, and are no benchmark.

| Rows | Import | Check | Sign | Issue | Verify | Export |
| --- | --: | --: | --: | --: | --: | --: |
| 200 | 362 | 14 | 81 | 60 | 42 | 48 |
| 5,000 | 1,124 | 74 | 453 | 186 | 146 | 142 |
| 20,000 | 2,018 | 181 | 614 | 346 | 309 | 206 |

| Change | Gain by itself |
| --- | --- |
| Rows that become documents share a transaction, 256 at a time | 5,000 documents went from 9.8 s to 1.7 s. |
| The local API reads a document under one lock. It used to start again whenever a key landed between two reads. | Beside typing in 20,000 rows, the slowest read went from 7.7 s to 0.9 s. |
| The page keeps its rows' keys while only typing changes the list | None that we could tell from the noise. We had guessed that this was the cost of a key. |

## Typing in a table of 20,000 rows

A key waited 0.35 s to be stored. We had blamed the list's query. A profile showed it to be 15% of the device's work; 57% was the event stream's listener,
which indexed the whole report after each key, under the lock that the next key needed. The page also fetched and parsed the whole value after each edit.

| `TableBenchmark`, one run each on a busy machine, in ms | Painted: median, p90 | Stored: median, p90, slowest |
| --- | --- | --- |
| Before | 45, 76 | 347, 523, 732 |
| After | 37, 44 | 39, 50, 268 |
| After, at a higher load | 44, 61 | 47, 87, 447 |

Four changes went in together, and were not measured apart. Listeners wait for a pause in the device's own edits, of eight times what they last cost. The form's check does the same.
The page says which version it has, and gets no value if that is current. Folding ASCII words uses no streams.

The slowest key is the one that comes just after a pause, while the indexing runs. Indexing only the changed rows would end that, but needs terms to be counted by row, and was not built.
Each key still writes the whole report into the browser's draft.

## Files as people save them

Three CSV samples, a roster and a form were saved again in 48 to 68 ways each.

| Input | Found | Now |
| --- | --- | --- |
| CSV without a form | `3.5E+00`, `TRUE` and `45,210` became text, and a row of units with the key `-` became a document, all in silence | The first two are read, and the others refused with the cause |
| | A key heading in another case was refused, and any other would have made a second field | The key is found, and the row is refused |
| CSV with a form | Dates that can be read in only one way were refused | They are read |
| Roster | `NORTH` and `north.` were teams of their own, so their members got no role | The plan warns |
| Form | Nothing was misread, and each refusal named its place | |

Left: without a form, `n/a` in a column of numbers and any date stay text, since a column such as `12, 12A` is legitimately mixed. Full-width digits are not read, because the folding that reads them also makes `10²` into 102.
