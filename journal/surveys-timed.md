# Timing standard forms and reports in review

`timing/surveys` made these figures, on four cores of a machine that had twice as much work as cores. So walls differ up to twofold between runs of the same code.

## A form for 2,000 spaces

`timing/surveys forms DIR PORT 2000 200` publishes the tanker survey in every space, and applies a roster with 200 new ships, each with an inspector and an approver.
There is no cluster, so all of it stays unsaved, and uploading it was not timed. Each interface adds a version and 200 ships to what the last one left. A version takes about 60 KB in each space.

| Seconds, single runs | Publishing: library | command | local API | New ships: library | command | local API |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 9.0 | 16.1 | stopped after over a minute | 1.5 | 6.0 | not reached |
| 1. Remember each space's count of unsealed changes | 5.2 | 10.6 | 115 | 1.2 | 4.5 | 2.1 |
| 2. Publish in 16 spaces to a transaction; the machine was busiest here | 8.3 | 15.8 | 27 | 3.3 | 8.7 | 3.8 |
| 20 spaces and 5 ships, before | 0.5 | 2.3 | 1.3 | 0.2 | 1.9 | 0.2 |

Only the local API's column is an effect of the steps. We had expected it to be like the library's. But an app has a background sync, which works out its state after each write, and the device's lock is fair.
That state counts unsealed changes, and parsed every space's to do so, since at most 32 stay parsed. In every sample of its thread it was doing that.

After step 1 it was mostly scanning the outbox, twice for each state. Step 2 has it do so less often. Any other work in thousands of transactions beside a large outbox still waits in the same way.
Pacing the state's reports would mend them all. It was not tried, since an app could then show "up to date" for longer after an edit.

## Reading a report with 20,000 changes

Each read of a report with a review note or a sign-off decrypted its whole history, several times. These are medians in ms after an edit, from three alternating runs of `timing/surveys review DIR PORT 20000`.

| | Local API: plain | submitted | signed | Library, with the edit: submitted | signed |
| --- | --: | --: | --: | --: | --: |
| Before | 9, 9, 10 | 42, 70, 58 | 84, 70, 80 | 24, 21, 32 | 24, 18, 30 |
| After | 5, 7, 6 | 12, 12, 10 | 72, 35, 33 | 9, 9, 7 | 7, 9, 8 |

Keeping the notes with the loaded document was rejected on paper: a snapshot has none, and each hold, admission and withdrawal would have to drop them.
The device instead remembers which bundles have no note or seal for a document, which nothing can change. The others are read and judged afresh, and so are unsealed changes.

A document with a held note or seal is read whole, as before, and one with over 8,192 bundles gains nothing. A history of many small bundles was not timed. What is left of a signed report's time was not profiled.

## A key in a long form

A profile showed the page drawn about seven times for each key. Each time it measured the form to keep it in place under the conflicts, though there were none, and set `hidden` on every field to what it was.
Both are gone; they were not timed apart. These are three alternating runs of `SurveyBenchmark` with photos. The last of the old code had the busiest machine.

| For each key | Style recalculations | Their CPU, ms | Until it is painted: median, ms | A tap |
| --- | --: | --: | --: | --: |
| Before | 62, 64, 60 | 20, 17, 14 | 138, 117, 173 | 109, 117, 110 |
| After | 13, 13, 13 | 7, 9, 8 | 100, 120, 115 | 103, 109, 118 |

The times overlap, and **100 ms is not shown to be met**. Storing the draft takes about 16 ms of a key. It stays before the paint, so that the draft has each write before the device does.
Drawing once for each frame was not tried, since a field's typing depends on its seeing every version.
