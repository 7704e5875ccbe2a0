# Long forms

## The problem

A study that the project was given, not our own, tried a tanker survey of 610 questions. Its form had 290 KB against a limit of 128 KiB, references were refused, a section could not be skipped, and a third of it was one page of 36,000 pixels.

## What assumed a small form

| Place | It assumed | Now |
| --- | --- | --- |
| Storing | A form fits in one change | Pieces, in one transaction. A form counts once its last piece has come and none is held. |
| Reading | Parsing every version at each check costs nothing | Versions are remembered by name, and one parsed form is kept. The app fetches only the latest versions, and others when a report needs them. |
| The validator | Some 10 to 20 KB for each subschema is affordable | See below. |
| Problems | The first 1,000 will do | Conditional fields show by their problems, so none outside a table is cut off. |
| A new report | Every blank field fits in its first change | A long form starts with only its sections and defaults. |
| The issued file | Any release can draw the form | Such a form makes a file of version 4, which 0.5.0 calls later, and not altered. |
| 0.5.0 | It would drop the form in silence | Publishing needs format level 0.6. |

## Choices

**Pieces, and not an attachment.** An attachment is subject to the budget, to metered links and to eviction, and a report without its form cannot be filled in. The price is that a joining tablet takes every version before its first report.

**The validator gets each distinct rule once.** By our estimate of its memory, 610 questions that are written out would take over 100 MB, and a tablet has 32 to spare. Leaving the references in would serve only forms that have them.
So references are written out for the layout, and the validator gets that without titles, with equal subschemas folded back into references. A random test compares the verdicts with those of the earlier path, which small forms still take.

| A blank report, in a heap of 128 MB on a busy machine | A check |
| --- | --: |
| 610 questions that are written out, with 0.5 or 4 MB | 90 to 130 ms |
| 1,800 questions | 440 to 990 ms |
| 400 whose rules all differ | 130 to 400 ms |

We had guessed that bytes and rules were the only limits. But a form of 2 MB with 149,000 JSON values could be published from a desktop and not be parsed on a tablet, which would have stopped every form of that space there. Values are now limited too.

**Only words and simple rules go beside a reference.** JSON Schema applies both, and merging them means the same only if no keyword of one depends on the other's, as `then` does on `if`.

**A time is `"x-widget": "time"`.** JSON Schema's own format needs seconds and an offset, and 0.4.0 may have stored forms that name it.

**Several choices are a list.** An object of ticks would merge without conflicts, but is not what schemas look like. Two people who tick one choice apart get the conflict of a doubled row, though either outcome reads the same.

**A blank conditional section is left out, unless the form then requires it.** The check runs again with such a section as an empty one, so that its questions are named. One that is filled in must fit whether required or not, since it would be signed.

That first skipped the rules that a `then` put inside such a section too, so a tester signed a report that broke them. A first pass with every section present now finds those.
The same tester found three slips of the page: a field that only an `anyOf` needed stayed hidden, a blank subsection was not counted, and *Clear* left its photos in the issued file.

## The page

`SurveyBenchmark` times the example, filled in, with the page's CPU slowed fourfold. These runs shared a machine that had two to three times more work than cores.

| Median ms, with 612 photos | Opening | Turning a page | A tap | A key |
| --- | --: | --: | --: | --: |
| One section at a time | 550 | 1,083 | 166 | 205 |
| All photos on a page of their own, and no needless writes to the page | 260 | 461 | 82 | 123 |

The list of all photos under every section had cost most. A question's thumbnail also loaded the whole photo, and now loads its preview.

On a quieter machine, three runs gave these. The last had 6,000 characters of guidance for each question, which makes a form of 3.7 MB.

| Median (p90), ms | Opening, once | Turning a page | A tap | A key |
| --- | --: | --: | --: | --: |
| | 179 | 157 (450) | 74 (93) | 86 (118) |
| | 175 | 165 (462) | 84 (98) | **119** (146) |
| | 247 | 586 (745) | 91 (104) | **107** (129) |

Opening is within its second, with the form already fetched. **A key misses its 100 ms.** Each edit redraws every field of the section, and stores the whole report as a draft, before the frame is painted. [Later runs](surveys-timed.md#a-key-in-a-long-form) are beside a small fix.
