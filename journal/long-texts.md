# Reviewing the merges of a long text (text-1)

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

## What was still slow

| 1,000 turns | Snapshot before | After step 3 | First listing before | After step 3 |
| --- | --: | --: | --: | --: |
| No stops | 66.5 | 7.2 | 6.0 | 6.0 |
| A stop in 20,000 characters | 96.5 | 38.5 | 12.3 | 11.6 |
| A stop in 40 characters | 43.7 | 31.2 | 18.7 | 18.5 |

The second row was still quadratic. `SentenceLengths` gave up where a side had gained or lost a sentence end, so each merge read most of the text, once for each side.

## A long passage is not compared

Every further proof by lengths would have left another case to read. So the rule changed: a passage with more than 2,048 unedited characters is judged by which of its
edited characters each side shows, and never by its text. That can only add conflicts, and only in such passages. `SentenceLengths` and the walk for a long passage's last splices are gone.

`ManyAuthors`, among the merge module's tests, is this method as a program. It adds a shape in which all insert whole lines. These are CPU seconds at 1,000 turns, as snapshot + first listing.
Each is a single run on a busy machine, where repeats differ by up to a third.

| Step, each on top of the last | No stops | A stop in 20,000 | A stop in 40 | Lines |
| --- | --: | --: | --: | --: |
| Before | 2.4 + 2.3 | 40.7 + 6.0 | 12.6 + 11.6 | 9.2 + 4.3 |
| 5. The rule above; no word-by-word outcomes past 16,384 characters; a tree of minima to skip later runs; no joining of sections that one branch has whole | 1.9 + 0.2 | 2.8 + 0.5 | 8.4 + 0.9 | 6.0 + 2.4 |
| 6. `Stops` knows each stop's run, and one scan finds a section and its changed ends | 2.1 + 0.3 | 3.2 + 0.8 | 6.3 + 1.1 | 3.3 + 0.4 |
| 7. Copy whole runs; search for a repeated sentence before splitting; `Repairs` compares lengths first | 2.4 + 0.4 | 2.8 + 0.9 | 5.7 + 1.2 | 3.4 + 0.5 |
| The same at 250 turns | 0.8 + 0.2 | 0.7 + 0.2 | 1.5 + 0.2 | 0.8 + 0.1 |
| The same at 2,000 turns | 4.0 + 0.7 | 6.0 + 1.8 | 8.4 + 2.4 | 7.5 + 0.9 |

The parts of step 5 were not timed apart. By the profile, the rule is the second column's gain, and the limit on outcomes is the listing's. Step 5 had a quadratic of my own in the last column:
`BitSet.nextClearBit` ran to the end of the text for every sentence. Step 7 is within the noise here; its last part is for short texts with many small disputes.

Removing `SentenceLengths` cost the short texts of `busy-small.json` its shortcut: their review went from 18 to 40 ms a device, by another's profile.

With the limits set to 12 and 24 characters, so that most passages are long, 8,000 Figures stories and 10,000 of AtSea passed, and 3,000 of `IncrementalConflictTest`.
Where no passage is long, the answers are the same: every listing and the last snapshot agree with the old code's in 3,000 random stories of two to six authors.
`LongSentenceCostTest` now also bounds the ancestry questions for each turn of 20 authors. They stay at 55,000; before, they grew from 67,000 at 120 turns to 334,000 at 480.

## What is left

Time now grows as the edits do, but each edit is examined at every merge that lacks it in some branch, so about once for each author. The script in `known-bugs/` wants a text within four
times the cost of a list, and measures seven to eight. With 1,000 turns of 22 lines, a device's first read with conflicts took 5.3 s of CPU, and a list's 0.4 s. Its profile is flat: joining sections takes a quarter, and no other part more than a fifth.

Two ways to lose the factor were rejected on paper. Skipping a passage because another merge has examined it makes a snapshot depend on which merge arrived first. Remembering verdicts needs a key of
each nearby splice's branches, which costs about as much as the verdict.

## Three more steps, which did not close it

The times are CPU milliseconds for the script's first read, in three alternating runs on a busy machine. A list took 75 and 108 in two runs, so the script wants about 400.
The questions are those of ancestry for 200 turns of lines. Checksums of the snapshots and the conflicts were the same after every step, for lines and for short sentences.

| Step, each on top of the last | First read | Questions | Kept |
| --- | --- | --: | --- |
| Before (e216aa1c) | 797, 833, 868 | 4,519,058 | |
| 8. Find the present sentences once for all authors, and build each wording once | 632, 758, 802 | 4,519,058 | Yes. |
| 9. Let a branch remember its answers from one merge to the next | 605, 629, 741 | 2,253,918 | No. |
| 10. Remember each verdict by its passage and sides | 544, 582, 664 | 2,131,419 | No. |

Step 9 halves the questions, but its times overlap step 8's. It also fails `IncrementalConflictTest`, whose bound is a share of a replay's questions: 103, where it allows 100.
Step 10 keeps an entry for every passage that was ever judged, and I had not proved that its key decides the verdict. Even all three leave a text at about six times a list.

Before them, the merges took 57% of the read and the outcomes 26%. To reach four times, an edit must be examined once, and not once for each author. That changes which disputes a snapshot holds, so it is a change of the rule.

## Two more, which were reverted

Both are in 2817aa21. The times are CPU milliseconds for a replay, a snapshot and a first listing of `ManyAuthors` at 150 turns. Each is the least of eleven in one JVM.
The three versions ran side by side, three times, on a busy machine. Checksums of the snapshots and the conflicts were the same in all.

| Step, each on top of the last | Lines | A stop in 40 |
| --- | --- | --- |
| Before (39e4ceff) | 431, 445, 519 | 723, 749, 957 |
| 11. `Sentences.in` reads chars, with no array of code points | 430, 433, 436 | 643, 676, 838 |
| 12. A version remembers how far it reaches along each chain, and not each answer; branches remember too | 392, 402, 491 | 651, 655, 741 |

Together they gain about a tenth, and the runs overlap. The script measured 837 ms against a list's 103 before them, so it needs half.
I had expected more of step 12, since it replaces a search of a trie for each question by one for each chain. But finding the change's chain costs nearly as much.

A profile of the script's read had 816 samples: cutting passages 179, the sentence rule 148, the outcomes 161, the unshared runs 52 and the sides 44. Even with the first two free, a text would cost 4.7 times a list.
So the conclusion stands, that only a change of the rule closes the gap. That was not tried.
