# Deciding removals without clocks or a leader

## The problem

Administrators work offline, and a thief can sign anything as if it were any point in the past. Stores
must agree for ever on what they hold, yet a removal must be able to undo records that arrive before it.

## Two questions instead of one

*Admissible* depends only on an item and its past: did the named record give the author that role?
Servers and devices store whatever is admissible. *In effect* depends on the whole set, and only
devices and the servers' membership test ask it. With one question, a replica that saw the removal
first would refuse a bundle that another had already acked, and the two would never reconcile.

## Options considered

These were argued, not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who wins a mutual removal | Seniority: the thief wins whenever the senior tablet is the stolen one. | Both lose, as the starting design says. |
| Targets of one removal | Several: a thief in a cycle with one admin would take all the others with it. | One. Its other removals are outside the cycle, and fail. |
| Which bundles stay | A sequence number: a thief forks below it. Every id: 32 bytes for each of thousands of bundles. | Heads, traced once through `previous`. |
| A lower role | A newer grant wins: the demoted device goes on citing the old one. | A removal and a grant. |
| Ancestry | A set of ancestors for each record: quadratic for 40,000 single grants. | Vector clocks over chains of admins' records. |

## A gap in the starting design

It says that after a cycle "the recovery key grants anew". That is not enough, for two reasons.

1. The thief can backdate *another* removal of the same admin. It joins the old cycle, and beats the
   new grant, which is concurrent with it.
2. A backdated removal undercuts all that the honest admin did since, so crews lose their grants.

So cycles are resolved last, after removals from outside have had their effect, and a removal can list
records that it *overrules* although it has seen them. The recovery key removes the thief once more,
and everything returns with no new grant. `RightsPropertyTest` checks that no later backdating changes
any role.

## What was wrong at first

- **A device stops following a space once it is removed**, so it would never learn that the removal
  had failed. We saw this while reading the sync code. Admins now put a notice in the inbox of each
  device that a failed removal touched. Following every former space for ever would have cost each
  sync of an inspector who changes ships.
- **Seed 1124** of `AccessPropertyTest`: an admin overruled a removal, which revived a removal of
  itself, and then failed to start the new epoch. The next writer now starts it. A demotion overrules
  nothing.
- **The simulation's rotting disks** found two more. Caches were keyed by the length of the log, which
  a repair does not change, so kept bundles stayed held. And a damaged directory record made sealing
  throw, so the sync that would have mended it never began.
- **Seed 330** is in [key-delivery.md](key-delivery.md).

Both property tests then passed 5,000 seeds (`-Dseeds=5000`). CI runs 150 of the first and 25 of the
second.

## Left open

Servers do not learn of revocations, so a revoked administrator can still found look-alike spaces. A
public list of revoked credentials would close that, but needs a place that every gateway reads.
That was built later: see [revocation-list.md](revocation-list.md).
