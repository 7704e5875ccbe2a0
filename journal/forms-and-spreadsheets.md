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

With 20,000 rows the page holds under 40 of them. A key there still takes the page 50 to 150 ms, which we have not profiled, and an edit waits about 0.4 s
to be stored, while the list's query runs after each one.
