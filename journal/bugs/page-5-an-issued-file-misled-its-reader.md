# plumb-3, page-5: an issued file could mislead its reader

Status: fixed. Found by studies that the project was given, not our own.

## A stranger's forgery was "Verified"

Without `--org`, the command checked a file against the organization that the file names, warned, and exited with 0. The library left that comparison, and the one with revoked devices, to its caller.
Both now need the public file. We weighed saying "unaltered" without it, but a forgery is unaltered too.

## Figures broke across lines

`overflow-wrap: anywhere` keeps a table on the paper, and lets one long remark squeeze 11875.5 into "11875" over ".5".

| Option | Verdict |
| --- | --- |
| Break only between words | One long word pushes columns off the paper, which was [screen-12](screen-12-an-issued-table-loses-a-column-on-paper.md). |
| Keep only number fields whole | It misses dates, and figures in remarks. |
| **Keep each run of digits whole, and cut the table into parts that fit** | Chosen, for the issued file and the app's Print. A run of over 60 characters may still break. |

Our first try wrapped every figure in an element. An old script then failed to find "Rust at frame 62" in the file, as a customer's search would have.
A plain number now only widens its column, which is enough, and other figures are wrapped with the letters that cling to them.

Verifying compares every byte, so this is a third layout. It is written only where a table has a figure. 0.5.0 cannot verify it, and `--second-layout` serves a customer who has no newer release.
It is not tied to the organization's format level, which says nothing of customers. `PrintTest.noFigureIsBrokenOrCutOffOnPaper` found one figure whole in each of three tables before the fix.

## A reviewer's note reached the customer

The file prints every key, because [hiding values](muster-5-an-issued-report-drops-numbers.md) was a bug too. Leaving one off the page would not help: the seal covers the whole value, which is in the file in Base64.
Leaving it out of that needs a new seal. So issuing is refused, with the keys' names, unless they are asked for. Refusing at sign-off was rejected, since such a note is fine inside the firm.
