# Keeping saved work through removals, demotions and transfers

## The problem

The fault report (its steps, not ours) showed three ways in which routine crew changes lost work:

1. A removal named only its target's newest bundle. Where that had not arrived, after a broken upload
   or an access-only sync, all the earlier ones were held, and a report went back from `CRACKED` to `sound`.
2. A demotion by an administrator who had not synced held an acked edit, on every device.
3. Replicas refused a removed inspector's unsent work, so her syncs failed for ever.

We wrote five tests on real servers first, and all five failed at 96df573. The simulation had missed
all three, because it excused every edit of a removed author from every check.

One constraint shaped all that follows: a new kind of access record shuts old tablets out of a space
until they upgrade, and crew changes happen in every space. None of the fixes needs one.

## A removal whose bundles have not arrived

| Option | Verdict |
| --- | --- |
| Upload the kept bundles before the removal | Argued only. The removal of a stolen tablet would wait behind its photos, and an access-only sync is not helped. |
| Name every kept bundle | Argued only. 32 bytes each, in a record that every member loads, and a record holds about 8,000. |
| Hold nothing until the named head arrives | Built. Right for an unforked history, since all that a device has then comes before the head. But a fork shows for as long as the head is missing, and the remover may never upload it. `RemovalTest` shows that. |
| Name all bundles back to one that is saved | Built. Mends the broken upload, and should on old tablets too. A device that lacks even the saved one still holds everything. |
| Both | Chosen. The lenient rule applies only to a device that lacks a saved bundle, so a complete sync ends it. |

If no bundle is saved, or forks share none, the list ends with the founding record, which every member
has. 96df573 already traced ids that are no bundles without harm.

Two siblings came from reading the code for damage. A bundle that was damaged on the remover was
passed over and so not kept; and one that was damaged on a reader stopped the trace, and held all
before it. Both are mended.

## A demotion by someone who has not synced

| Option | Verdict |
| --- | --- |
| Sync first, as `space remove` does | Does nothing for the library, a ship at sea, or an edit acked before the demotion is uploaded. |
| Remove at once, and admit what the next sync finds | The edit vanishes in between, for weeks if the link breaks. An admission also overrides other admins' removals, and does not bring back a demoted admin's grants. |
| A new record that ends a grant and holds nothing | Clean, but a new format. |
| Grant the lower role now, remove after reading the cluster | Chosen, and the only one built. Old tablets see an ordinary grant and later an ordinary demotion, so they show the same values throughout. |

The price: between the two steps a modified client can still write. `HostileMemberTest` noticed at
once, since its demoted vandal never saw a sync. A distrusted device should be removed, not demoted.

Any admin could take the second step, but two concurrent ones each end the other's new grant and leave
the device out. So it falls to the author, or of two authors to the one with the lower record id.

## What we did not expect

With the simulation admitting held work, 6 of 2,000 seeds failed (367, 586, 691, 781, 883, 1778). In
the four that we traced, admitted edits did not come back whole. An edit depends on all of a document's
heads, held ones too. So a shipmate who wrote while the work was held had "seen" it, and overwrote it
with no conflict. The manual even said so. Letting removed devices upload made that the usual case.

| Option | Verdict |
| --- | --- |
| Edit at the last version without held heads, as `editAt` does | Argued only. A replay of the whole history for every edit, for as long as anything is held, and refused past the heap's limit. |
| Leave held changes out of the loaded document until one in effect needs them | Chosen. Edits cost what they did. Published snapshots still merge everything, so old and new audits agree. |

It cannot help where a shipmate built on the edit before it was held. The simulation's attachments
made such a change with no mark of its own, so each now follows a marked edit. [hidden-edits.md](hidden-edits.md) has what was done about it later.

Seed 2433 then found that a removed device could not hand in its work to a host restored from before
its grant: only a download offered the access records again, and it no longer downloads.

## Do the checks catch it?

The released behaviour, planted in the new code:

| Planted fault | First simulation seed | First seed of `SavedWorkPropertyTest` |
| --- | --: | --: |
| `removal-needs-its-heads` | 49 | 7 |
| `demotion-holds-at-once` | 74 | 3 |
| `former-members-work-refused` | 5 | It has no replicas |
| Edits follow held heads | 367, before the fix | 11 |

With only one half of the first fix taken out, the simulation found nothing in 2,432 seeds, and the
property test nothing in 60. Those halves rest on one scripted test each.

At first 1,500 seeds drew only 37 dropped uploads and 3 admissions, so we raised both rates. After the
fixes, seeds 1 to 4,000 and 600 with moves all passed. They held 2,328 removals, 1,264 demotions, 208
admissions and 527 dropped frames of a remover's attachment. Later changes to the workload move these
seed numbers.

## Left open

- Held work cannot be dismissed. A document that a removed thief touched says so for good.
- An old tablet's edits still follow held changes.
- A removed device no longer reads the space, so it would not notice if the host lost the work that it
  handed in. Any member that has synced since would.
