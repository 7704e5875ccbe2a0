# sounder-2: one `chown -R`, and a node missing after a power cut, stopped most partitions

Status: fixed with [sounder-1](sounder-1.md), which has the fix, the tests and what is left.

**Found** by a tester, with `sounder-2-one-chown-and-a-node-missing-after-a-power-cut-stop-most-partitions.py`. Of five nodes with notaries one is re-owned as it runs, and another stays down after a power cut. By the tester's count 39 of 65 partitions waited, and 26 after a vouch.

**Cause.** The re-owned node took itself for a copy. A copy doubts its own note book, so with the dead node two notaries were missing, and no other node got its proof.

**Not changed.** A real copy still does that, since its book may be old.
