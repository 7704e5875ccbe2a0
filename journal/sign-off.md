# Signing off a report that others may still be editing

## Problem

In a trial of 0.3.0, an approval was an ordinary field. An approved 11.5 mm read "approved, 7.9 mm" once an offline edit arrived, and any writer could write an
approval in another's name. Nothing can lock a document while a tablet is at sea, and we wanted no new merge rule. The options below were reasoned through; only the chosen ones were built.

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

## Who may sign

The aim was that servers learn nothing new. We missed it here, knowingly.

| Option | Outcome |
| --- | --- |
| Admins only | It tells servers nothing, but every lead surveyor could then add and remove members. |
| An encrypted list of approvers | It cannot be withdrawn. With no clock, a former approver cites the old list for ever, and a former admin appoints itself under its old grant. |
| **A role between writer and admin** | Chosen. Demotion, removal, revocation and rosters work as they are. The host sees the role, and can tell the sign-offs of a member who also has a writer's grant. |

Using the approver's grant for all of a device's edits would hide the second fact, but a demotion would then hold its ordinary work at sea.

## The issued file

| Option | Outcome |
| --- | --- |
| Verify only the embedded data | The visible page could say anything. |
| The issuer signs the page's bytes | Any reader could issue a false page under a true seal. |
| A script draws the page from the data | The script can be altered, and mail clients do not run it. |
| **Draw the page again, and compare bytes** | Chosen. One bit was flipped in every byte of a test file in turn, and each was refused. The test now takes every seventh. |

The cost is that the drawing is part of the format. A stored file in the tests fails if it changes.
