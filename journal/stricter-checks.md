# Checks that were weaker than their promises

Second readers, all of them models, compared the checks that had changed since 0.2.0 with the promises. This is what became of their findings outside merging and access.

## The simulation could lose a violation

Widening `Witness` made seed 84 fail as "a sync outlasts its timeout". The real failure had been thrown 180 simulated seconds before. Events run inside whichever program is waiting for an fsync,
so a `Violation` travelled up through another tablet's transaction. There something else took its place, which the simulation expects of a tablet's faults, and the run went on.
It was noticed only because a sync was left unfinished. The run's thread now remembers its first violation, and the scheduler throws it after the event. `ViolationTest` shows it.
Earlier sweeps may have lost some. The first 600 seeds and 60 with moves hid none.

The violation itself was the new check's mistake: a sync that times out may be current as of an earlier round than its last.

## What each now demands

| Check | Before | Now |
| --- | --- | --- |
| `Shown`, in `Edits` | An edit could show only in a conflict if its author had ever seen work that might be held. | It must be such work, or lie in a container that held it. And another edit must have made that container anew, not having it. |
| `Witness`, `currentAsOf` | Checked for two of the reasons to end late, and not for "all is saved". | Checked for every result that has it, against the acks before that round, and all that was held must be saved. |
| `Witness`, needs | Noticed a need that came late to the same listener. Any rot turned it off. | A need must also be stored by then. Only the rot of that need excuses it. |
| `SavedClaims` | Any two servers; unknown items were skipped. | Two nodes that are or were replicas of its partition; an unknown item fails. It already ran at each of a user's actions. |
| `CATCH_UP` | A resumed node was audited once it said that it had caught up. | Each node is asked five times a second what it has fsynced, and must hold all that at its next process's first vote. A node now answers that question only after the fsync. |
| `StoredFormatsTest` | Counted only the writer's snapshots. | No false snapshot, and at most one more, by the newcomer. |
| `StorageControlTest` | Retried a refused freeing for ever, and missed a failure on its second thread. | Both fail it. A new case frees in mid-download. The metered tablet's own work must be saved while the host lacks a photo. |
| `Metered`, in `chaos` | Trusted the tablet's list of bare bundles, and excused any number of further problems. | The bundle must really lack a part, and there may be no more problems than such bundles and those built on them. A first form forgot the latter, and raised a false alarm. |
| `release/mixed-fleet` | An old tablet's work had all gone by file before a link was tried. | Some goes by link. A space that this release founded must stop the old tablet too. |

The last change to `Rotation` had no test, and now has one: `DiallingStoriesTest.aNodeThatSendsOnADeviceThatInsistsIsNotAskedAgainBeforeTheOthers` failed with d41179bb taken out.

## A wait that the simulated operator did not end

Of the 102 runs with a whole rollback among the first 1,500 with moves, two ended "a replica never votes" (100000865 and 100001372). In both, restored replicas waited for a dead node that was no member,
which is the [documented wait](../docs/backup.md), in a calm with the authority down. A cluster that was rolled back and has a dead node now always gets its operator, and both pass. The rule by which he may give a node up is unchanged.

## The planted faults, run again

Three patches no longer applied, and were refitted. The runs were made at several commits up to 6d57f593, with few seeds, on a loaded machine.

| Faults | Caught | Not caught |
| --- | --- | --- |
| The simulation's 32 of the protocol | 31, all by seed 562 | `incarnations-ignored`, in 500 seeds. It took 4,256 last time. |
| Its 9 of moves | 8, all by seed 100000525 | `finish-before-lease-cap`, in 500 seeds. A first run seemed to catch it, but as "a replica never votes", and no longer once the restored cluster had its operator. |
| 3 of the 11 of `chaos` | `any-disk-resumes` and `vote-at-once`, by `CATCH_UP` | `freeing-ignores-the-outbox`, in two runs. I did not find out why. |

## Left

- **One run of `chaos --extras --faults 12 --seed 1` broke P3:** the courier's tablet and the live guest showed different values for the same changes and access records. It was one of the two with the freeing
  fault planted, which neither of those tablets uses, so it may be a real bug. `chaos/plant` had deleted its record. Five runs with no planted fault, and the other with it, did not show it.
- Seed 100000328 fails, and I found it too late to mend it. A tablet had stored a space's founding record but not yet its own grant, and the host was then rolled back to before both. The tablet is up to date,
  and does not call that one record saved. It has no work there, and no grant to upload under. Either such a record should not count, or the sync should not be up to date.
- No planted fault shows that the new part of `CATCH_UP` can fail by itself.
- A peer sync names only its first problem, so `Metered` can only count the others.
- With `--moves`, `chaos` audits no first votes, as before.
- A simulated tablet that was restored onto a failing disk crashed the run (seed 457), since its first use writes. The simulated app now survives that error, as it does any other failed write.
