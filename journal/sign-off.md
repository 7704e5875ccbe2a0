# Signing off a report that others may still be editing

## Problem

In a trial of 0.3.0, an approval was an ordinary field. An approved 11.5 mm read "approved, 7.9 mm" once an offline edit arrived, and any writer could write an
approval in another's name. Nothing can lock a document while a tablet is at sea, and we wanted no new merge rule. The options below were reasoned through; those that were built say so or were chosen.

## Where the seal lives

| Option | Outcome |
| --- | --- |
| A reserved field, or a hidden attachment | Any writer's `put`, undo or going back removes it, unless the merge protects it, which is a new rule. |
| A second document | A query's answer for one document would depend on another, and the catalog has no such notion. |
| A full copy of the value beside the seal | It needs no replay, but doubles a table of 20,000 rows at each sign-off, and a metered link would leave it behind. |
| **A mark in a change of the report itself** | Chosen. A change cannot be removed, travels by every route that exists, and is held when its author loses the right. |

The merged state keeps one bit, "some change has a seal", so an unsigned document costs nothing, and a signed one costs a read of its approvers' changes.

Heads alone do not name a version: an edit before them may be held or admitted later. So the seal lists which changes were held, and has a digest that the rebuilt version must match.
We first meant to call a report amended when it had changes after the seal. Comparing digests is simpler, and a second approver's seal is then no amendment. It missed one case: a late edit that loses
to the signed value changes nothing that shows. So a conflict counts as an amendment too.

The simulation, whose clocks are wildly wrong, failed 5 of its first 200 seeds: a seal made thousands of years ahead was stored but could not be read. Times are now clamped.

## Who may sign

Servers were to learn nothing new.

| Option | Outcome |
| --- | --- |
| Admins only | Every lead surveyor could then add and remove members. |
| A list in an encrypted document | It cannot be withdrawn. With no clock, a former approver cites the old list for ever, and a former admin appoints itself under its old grant. |
| A role between writer and admin | Built first, in commit bf551ab9. It took 20 lines, and demotions worked as they were. It was dropped because the host saw who approves, and which bundles were sign-offs. |
| **Sealed notes among the access records** | Chosen. We had wrongly taken every encrypted form to share the list's fault. A note falls with its author's rights, like a grant, and a withdrawal names the bundles that it keeps, like a removal. It also holds none of the approver's ordinary work. |

It costs about 250 lines, and a space is indexed again when its approvers change. A salted hash before the ciphertext lets an issued file disclose one appointment with no key.

## The issued file

| Option | Outcome |
| --- | --- |
| Verify only the embedded data | The visible page could say anything. |
| The issuer signs the page's bytes | Any reader could issue a false page under a true seal. |
| A script draws the page from the data | The script can be altered, and mail clients do not run it. |
| **Draw the page again, and compare bytes** | Chosen. One bit was flipped in every byte of a test file in turn, and each was refused. The test now takes every seventh. |

The cost is that the drawing is part of the format. A stored file in the tests fails if it changes.
