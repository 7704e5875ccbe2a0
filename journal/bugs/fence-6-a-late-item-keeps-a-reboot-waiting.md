# fence-6: a late item kept a rebooted replica waiting for the fenced one

Status: fixed for items that come once the source is in sync.

**Found** as a lead by the tester of the servers' core. `chaos --outage` then failed once with a replica that was registered and voted only when the dead node was back.
Its record had demotions just before the reboot. That this was the cause is inferred; a story in the simulation shows the same wait.

**Cause.** A starting replica asks both peers when they got a demoted or revoked device's item, unless the first had it in time. It asked the fenced one for ever.

**Fix.** An item that reaches the source while it is in sync was never acked with the fenced replica. The source says so, and the fenced one is then not asked.

**What failed.** Dropping the question once a later removal had come did nothing, since that does not close a demotion.

**Test.** `FenceStoriesTest.aFencedReplicaIsAskedForADateOnlyIfItMayHaveAckedTheItem`.

**Left.** For an item from before that, or after a restart of the source's process, the fenced replica may have the only true date, and the wait stays.
