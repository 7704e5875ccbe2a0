# Reviewing the merges of a long text (text-1, partly fixed)

A first read writes a snapshot, which reviews every past merge of a text. Each review read the whole passage, and a text with no sentence
ends is one passage. So the time grew as the merges times the length.

## Method

Twenty replicas of the merge module take turns. Each makes 22 splices of up to 200 characters at random places, a fifth of them erasures, and then syncs.
So 1,000 turns are the text's share of a report with 100,000 changes. The figures are CPU seconds for a snapshot after a replay. Each is a single run
on an overloaded machine. The whole report was not timed again through a device.

| Step, each on top of the last | 250 turns | 500 | 1,000 |
| --- | --: | --: | --: |
| Before | 6.5 | 16.5 | 66.5 |
| 1. Do not read a long passage | 5.6 | 13.7 | 21.8 |
| 2. Walk the graph once for all branches, and let one side's length decide | 2.5 | 3.9 | not run |
| 3. Measure each edited run once | 2.4 | 3.7 | 7.2 |
| 4. Work out `EditGraph` on demand | 2.1 | 2.8 | 5.7 |

Step 1 has four parts, which were not timed apart. `Transcript` indexes its stops. Only the passages are examined that the most complete branch lacks
a splice of. A long passage's last splices are found by walking back from the merge. And `SentenceLengths` proves a conflict from the lengths of the
edited runs; where it cannot, `SentenceRule` reads the passage as before.

Step 1 gained little at first. A passage counts as long if it has more runs than the merge edited, and I had counted those once for each of 20 branches.

Step 4 came from a failing test. `IncrementalConflictTest` wants a listing from a snapshot to ask under a twentieth of a replay's ancestry questions.
The replay fell from 71,459 to 10,650, but the listing only from 1,844 to 639. Of those, 402 built the graph for merges that it never looked at.

## The answers are the same

Checksums of the snapshots and outcomes equal the old code's in every run here, and in 1,500 random stories of two to six authors with 1,526 conflicts.
At step 3 the stories also agreed with every passage forced to count as long. `LongSentenceCostTest` allows six times the questions for four times the merges. The old code took 16 times.

## Still slow

| 1,000 turns | Snapshot before | After step 3 | First listing before | After step 3 |
| --- | --: | --: | --: | --: |
| No stops | 66.5 | 7.2 | 6.0 | 6.0 |
| A stop in 20,000 characters | 96.5 | 38.5 | 12.3 | 11.6 |
| A stop in 40 characters | 43.7 | 31.2 | 18.7 | 18.5 |

The last two rows were not profiled. A passage is still read whole if a side gained or lost a sentence end in it, or if the lengths coincide.

The script in `known-bugs/` has short lines, and still fails. Half of its time is the review, mostly `Passages.around`. The other half is listing the outcomes, mostly `LaterTyping`.
