# kedge-2: on a brief link, beside a dead node, an edit is never acked

Status: open, and no fix was tried. `known-bugs/run kedge-2` shows it.

**Found** by the tester of the cluster's fixes. The link has a round trip of 4.4 s, and breaks every 10 s. One node of three hangs, and the tablet has one edit to send and one to fetch.
After 150 s the office has the edit, but the tablet has no receipts. Nothing is lost or wrong. With all nodes up, or with cuts every 16 s, the sync ends. It is a part of K16.
The tester saw it in six runs of six. I saw it in one of seven, on later code, so the script is marked as one that can miss.

**Cause.** Not established. The tester's guess is that `ClusterSync.moveBulk` spends each link on an offer and a query, since `Acks.takeNeverSent` holds only once.
