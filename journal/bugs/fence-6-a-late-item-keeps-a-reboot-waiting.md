# fence-6: a late item kept a rebooted replica waiting for the fenced one

Status: fixed.

**Found** as a lead by the tester of the servers' core. Stories in the simulation show the wait.

**Cause.** A starting replica asks both peers when they got a demoted or revoked device's item, unless the first had it in time. It asked a dead one for ever, also after `cluster vouch`.

**Fix.** What was acked in time is early on two replicas. So being in sync now includes the third replica's dates, and the source then speaks for the fenced one.
A disk that is vouched for has its own dates. A replica that waits for a date now names that peer in the status, and can still turn to a start from one peer.

**What failed.**

- Dropping the question once a later removal had come did nothing, since that does not close a demotion.
- The first fix spared the fenced replica only for items that came once the source was in sync, and forgot those at a restart. It is gone.
- Sparing it without taking the third's dates holds saved work. With that step left out, `savedWorkThatTheSourceGotLate…` fails.

**A wrong guess.** One failure of `chaos --outage` was blamed on this. Its logs say otherwise: the rebooted node was never registered, since the map's last version before the wait, which named two voters, came before the reboot.
That is the window in [ledger-2's](ledger-2-two-sound-nodes-serve-nobody.md) first fix, and the run did not have its repair. One part of it was left: the status counted a seat among the former voters as one among the new. It no longer does.

**Tests.** `FenceStoriesTest.nobodyWaitsForAFencedReplicaToDateALateItem` and the two after it; `ClusterStatusTest.aSeatAmongTheFormerVotersIsNoneAmongTheNew`.

**Cost.** To get in sync, a replica reads the access records of each space, and the log since each unsettled decision. A source that runs 0.4.0 cannot speak for the fenced replica.
After a vouch, a revoked device's item that neither running replica can date still waits for the third, since it would otherwise be kept.
