# logbook-1: a shipmate's word held saved work during a crew's sync

**Status: fixed.** It was never released.

With the cluster out of reach, a tablet took a shipmate's `Witness` in a crew's sync. That word lacked a revoked tablet's edit, for which this tablet had the receipts.
It showed the older value, marked as held, until its sync timed out, and after a kill for longer. A meeting and a file answer such a word when they have stored it. The crew's haul shares their intake, but not that call, and its sync may never end.

| Option | Verdict |
| --- | --- |
| Bear witness after each pull, as a meeting does | It also begins holds. With the replicas a round trip away, every rider would record a word that nobody needs. |
| Answer after each record, in the shared intake | Each answer scans the spaces under review, and a large space has 40,000 records. |
| **Answer after each frame that stored an access record** | Chosen. It is the same transaction, so neither a reader nor a kill comes between. |

The story in `LateWorkStoriesTest` failed first, with the tablet as carrier and as rider. A meeting still answers only when its turn ends.
