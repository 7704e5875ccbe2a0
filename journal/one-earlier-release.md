# Running beside one earlier release

## The problem

0.5.0 ran beside four earlier releases. A study that the project was given, not our own, put that at about 400 lines of
product code, 23 tests, and 22 minutes of mixed runs in CI. It was also the only cause of nine open bugs, and most had no
possible fix, since the fault was in the old program: K11, K12, K43, access-22, latch-2, ledger-24, refusal-2, stanchion-1 and transom-1.

## The rule

A release runs beside the one before it, and opens what every release stored. `Build.OLDEST_PEER` names that one.

| Option | Why not |
| --- | --- |
| Raise the protocol's version | 0.5.0 says version 1 too, and signs it in its hello, so it would be refused with the rest. |
| Delete the special cases, and refuse nobody | LossPrompt and the voters' cases guarded against a false "up to date" and a forked map. Without them an old program must not be served. |
| **Refuse by the release that the hello names** | Chosen. Every release from 0.2.0 names itself, and one that does not is 0.1.0. All of them show a refusal's words. |

Only the dialler says hello. So an upgraded node still reads from an old one that it dials, and an upgraded device from an old cluster.
That is as safe as it was in 0.5.0 only if each deletion fails closed, so each was checked for that:

| Deleted | What an old peer now meets |
| --- | --- |
| The voters' three cases for 0.4.0, and the list of upgraded voters on disk | A roll call without a caller gets no pledge. A pledge without `unmet` is not counted, but its voter still counts as answering, so nobody decides without it as if it were lost. |
| A node of 0.1.0 counted towards the lease on revocations, and a device passed over its refusal | No lease, and a failed sync |
| Silence towards a node of 0.2.0 after a restore; `votes_in`; `LossPrompt`; maps without a generation | It is refused at its hello first. |
| The farewell in HTTP/2 for the builds before 0.1.0 | A closed link |

## What cannot be refused

A courier's hello is the first frame of its file, which names no release, and the operator's link did not change by a byte between
0.4.0 and 0.5.0. So neither can be told from 0.5.0's, which must work. The real 0.1.0 and 0.4.0 still print `cluster status`.
A courier only passes on what a device signed. Both now name their release, so that the next one can refuse them.

## Wrong guesses

- I took `with_context` for a switch of running devices, and gave every receipt a context. The real 0.1.0 courier then said "its receipt is wrongly signed", of an honest node.
  The flag is stored in sync files, so it is back.
- I meant to delete `awaitsWitness`, whose comment named 0.2.0. A replica with a damaged copy answers in the same way, so it stays.
- The shapes of access records that were chosen for old readers stay: the plain removal before the one that cites a revocation, requests for erasure that nothing follows, and the Upgrade record.
  0.5.0 writes them, and its nodes still serve older devices, which only that record stops.

## Old data

The archives had devices and nodes only. `make-files` adds what else a release leaves behind, from the five real releases: backups, sync files, receipts, histories and
JSON Lines, and from 0.4.0 on buckets and an issued report. All of it opened at the first try. The one surprise was in the manual already: nodes before 0.3.0 kept
revocations only in their stores, so a whole cluster from their backups waits for a named administrator.

The readers of old data went into `legacy` packages that are layers like any other. Letting a `legacy` package share its parent's layer would have been less work, and would have allowed cycles.
`UndoMark`, `RetiredMark` and `ReopenedPlaces` stay in `merge.crdt`: `Operation` and `State` call them, and they read both.
