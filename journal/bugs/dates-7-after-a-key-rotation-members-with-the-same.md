# dates-7: after a key rotation, members with the same items differed

Status: fixed.

**Found by** two testers of the dates that travel, each alone. The account is theirs.

**How it showed.** It broke P3, and was a gap in the fix of [checks-2](checks-2-members-differ-during-a-demotion.md), whose author had foreseen it. A late edit is dated, two founding nodes get new keys, and a member with the new map joins at sea. It showed the edit, with a warning, and its shipmate held it. In the other tester's form, seals-6, the newcomer held a revoked tablet's saved report.

**Cause.** A Dating carries each signer's entry, and counts if the operator has endorsed that or the device's map names it. A founding node's entry had no endorsement.

**Fix.** A new cluster's nodes are endorsed from the start, at serial 0. A cluster of an earlier release may have Datings with bare entries already, so no later endorsement helps there.
Its `cluster.json` keeps those keys, as `founding_keys`, wherever it is rewritten: in the operator's folder and on each device, and so in invites. Only Datings are checked under them.

**What a holder of old keys gains.** [K53](k53-rotated-keys-spoil-old-receipts.md) stands: no receipt or answer counts under a retired key, so nobody is told "saved". With two old founding keys and a member to record it, one can forge a Dating, as one could with
any later keys, and on any device with the older map. It can show a revoked or demoted device's late edits for good. It can hold that device's saved work until a member syncs, since Datings add up. No rule can avoid that and keep P3: the member that has not heard of the rotation must count the record.
The same reading showed that a device took an old endorsed key's answer when it asked the replicas for a date, so a hostile gateway needed no member. `ProofQuery` now demands the present key.

| Not built | Why |
| --- | --- |
| Former keys in the map on the wire | Nodes and devices of 0.2.0 could not read it. |
| Believe the keys that `NodeKeys` keeps | A device that is enrolled after the rotation has none, and some are from couriers' maps or another cluster's. |

**Cost.** A new cluster's map has 66 bytes more for each node.

**Limits.** From reading. In a cluster that an earlier release founded, a device or command of that release drops `founding_keys` when it rewrites the file, and never adds it. So a device that learnt of a rotation before its own upgrade,
and any that it invites, needs `org connect` with the operator's file. The changelog says so.

**Tests.** `RotatedNodeKeysTest`, and in `OrdersTest`, `foundingNodesAreEndorsed…` and `theMapForDevicesGoesOnNaming…`. I saw five of them fail without the fix; the sixth guards against another cluster's keys.
