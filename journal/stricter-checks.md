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
which is the [documented wait](../docs/operations/backup.md), in a calm with the authority down. A cluster that was rolled back and has a dead node now always gets its operator, and both pass. The rule by which he may give a node up is unchanged.

## The planted faults, run again

Three patches no longer applied, and were refitted. The runs were made at several commits up to 6d57f593, with few seeds, on a loaded machine.

| Faults | Caught | Not caught |
| --- | --- | --- |
| The simulation's 32 of the protocol | 31, all by seed 562 | `incarnations-ignored`, in 500 seeds. It took 4,256 last time. |
| Its 9 of moves | 8, all by seed 100000525 | `finish-before-lease-cap`, in 500 seeds. A first run seemed to catch it, but as "a replica never votes", and no longer once the restored cluster had its operator. |
| 3 of the 11 of `chaos` | `any-disk-resumes` and `vote-at-once`, by `CATCH_UP` | `freeing-ignores-the-outbox`, in two runs. I did not find out why. |

## A second pass

Another model, which had written none of these checks, took up what was left, and what the second readers still called looser than before. No check that it made stricter showed a new bug in the product.

| Check | Before | Now |
| --- | --- | --- |
| `Moves.stormEnded` | Any rolled-back cluster with a dead node got its operator at once. | The authority is down there too. He comes only if, after 30 s, replicas of a partition with two lost disks name that node. 1,500 seeds with moves pass. |
| `Metered` | Counted the further problems of a peer sync. | `Handover` compares both stores. Each device must get all that the other had, but for bundles that are listed as bare, do lack a part, or build on such. A sync that succeeds has no excuse. |
| `SavedStoriesTest.leaveOneCopyWithBen` | Anna's sync with one server lasted 2 s. | It lasts 20 s again, beside Ben's, and her work must then not be saved. |
| `RightsPropertyTest` | Said nothing of backdating after the recovery key's plain removal. | It ends no grant and raises no role, and whoever is out is suspended. Closings and citing removals also overrule records. 1,500 seeds pass. |
| `Scene.revocation` | Only the revoker ever cited a revocation. | Another admin does too. The thief and its puppet are out, the citer is only suspended, and one grant ends that for good. |
| `release/mixed-fleet` | Had no removal. | After a demotion and a revocation, an old tablet must erase, and another must use a key that the thief lacks. An old deputy's undone removal must keep its target out. With ac9f765e as the new release it fails at the erase. |
| `P3`, in `chaos` | Passed over a read that warned of edits that may yet be held. | Since [checks-2](bugs/checks-2-members-differ-during-a-demotion.md) was fixed, it is judged like any other. Three runs passed, seed 12 among them. A read that warns of a missing key, of damage or of a space that is behind is still passed over. |
| The script of TABLETS-7 | Freed with 6 MB to spare, and accepted a refusal. | It accepts none. It also kills a download, reads, lists and exports with no byte left, and frees with 256 KiB. With no byte at all, freeing says that the disk is full. |
| The script of rights-4 | Its control accepted a refusal. | It does not. |

The two tests of rights cannot have their oldest assertions back. Those demanded the rules behind [rights-1](bugs/rights-1-honest-removal-is-ignored.md) and [rights-2](bugs/rights-2-thief-cites-a-revocation.md),
where a thief's records are the same as an honest admin's.

### The plants that were missed

All 41 of the simulation's were then caught, and all 11 of `chaos`. Running the other eight of `chaos` had shown two more that it missed.

| Plant | Why it was missed | What catches it |
| --- | --- | --- |
| `incarnations-ignored` | It takes several more faults to lose anything. | `ReceiptPairs` checks the rule itself, at seed 69. It looks at receipts, and not at answers. |
| `finish-before-lease-cap` | The same. | `MapChecks` times each move, at the first seed. |
| `freeing-ignores-the-outbox` | The tablet seems never to have freed while sealed work waited: 46 checks passed. | It now also tries right after it has sealed an edit, or taken a shipmate's. |
| `up-to-date-with-unacked-edits` | The product had gained a second guard, so the patch changed nothing. | The patch takes out both, and the tablet also reads its state right after an edit. |
| `courier-needs-one-receipt` | It broke every sync, an invariant ended the run, and `chaos/plant` called that "not caught". Confined to couriers, it passed, since the second replica is never far behind. | What a file of receipts saves must have two signers in it. `chaos/plant` now tells a run with no verdict apart. |

The other eight of `chaos` were run at 9a9ff28e, before these changes to the load. Four runs with no planted fault had no violation.

The fix of checks-2 then changed `Holds`, and `removal-needs-its-heads` was refitted. It now takes 1,821 seeds where it took 28, so the 600 of `mvn verify` would miss it. I did not find out why.

## A link that could starve its own test

`SnapshotsTest.aFirstSyncMakesALongDocumentReadable…` failed once, on an overloaded machine, with no change received in two minutes. Its link carried 350 kB in all, and then 100 kB a connection, which is less than a bundle.
The early fetch starts at the first bundle, so one connection that was given up early is enough to starve it. I take that for the cause, and did not reproduce it.
I tried letting each connection carry 350 kB until a bundle had arrived. That failed in the next full run: the whole history got through, probably on a second connection made before the first bundle was reported. I took it back, so the test can still fail under heavy load.

## One check that is wider than it was

Between syncs, `UndoModelTest` demands that the right value shows or is offered. At seed 175 it was offered by a conflict over a member, and the test looked only at the object. It now accepts that too.
A second reader found that this fits the rule, but that it does not try the choice, nor ask whether the undo caused that conflict. The exact check at the end is unchanged.

## Left

- With `--moves`, `chaos` can strike a replaced node that the cluster then retires by itself. It fails to start it, and ends with no verdict. Seed 401 did so once.
- No planted fault shows that the new part of `CATCH_UP` can fail by itself, and none that `Handover` can.
- With `--moves`, `chaos` audits no first votes, as before.
- A simulated tablet that was restored onto a failing disk crashed the run (seed 457), since its first use writes. The simulated app now survives that error, as it does any other failed write.

The first pass also found [checks-1](bugs/checks-1-up-to-date-with-an-unsaved-founding-record.md) and [checks-2](bugs/checks-2-members-differ-during-a-demotion.md).
