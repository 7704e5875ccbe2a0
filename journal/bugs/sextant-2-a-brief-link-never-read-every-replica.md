# sextant-2: On a brief link a restored device refused a resent write for good

Status: open. `known-bugs/run sextant-2` shows it.

**Found** by the tester of the last fixes to devices. With a round trip of 1 s and connections that last 5 s, each sync of a restored tablet ended up to date, and the edit got 409 after each. It came with the fix of [leadline-1](leadline-1-a-first-try-that-one-replica-alone-had.md).

**Cause.** `EveryReplica` began only after a finished pass on the same link, and asked the replicas one after another. A drop ended it, no answer was kept, and a sync had one try.
