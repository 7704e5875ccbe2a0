# hounds-2: a carrier's receipts hid a rider's removal

**Status: fixed.** It was never released.

A tablet was removed while its carrier was busy with photos. It boarded with its own link down, got the carrier's receipts, and called its held edit saved.
This is [rudder-5](rudder-5-a-removed-tablet-said-saved.md) by a third door. A receipt names only its uploader's removal, and here the uploader is the carrier. The two changes were made side by side, and neither listed the other.

| Option | Verdict |
| --- | --- |
| The carrier holds receipts back until its next read | It would be taken on trust, and delay every "saved" by a round trip. |
| The rider counts them only after its own read | A rider whose own link is down would never be saved. |
| **The rider counts a quorum once it has all the access records that the signers knew, and they do not list it as revoked** | Chosen. That context is signed already. Receipts that come before those records wait for them, so a record from ashore costs no second upload. |

A receipt with no context, as in a space with over 120 such records, does not count. The rider then offers that work itself.

The same tester found that a metered tablet could not sync beside any shipmate (hounds-1): the crew's code changed a list that is immutable on such a link. No seed had a metered tablet in a crew. Both stories in `CarrierStoriesTest` failed first.
