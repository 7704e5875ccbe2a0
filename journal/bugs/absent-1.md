# absent-1: a sync seemed to be up to date without a saved photo

**Found** by an outside recorder of clients' requests, 17 times in two runs. Each time, the author's device had shown the photo as saved up to 135 ms before a reader's sync completed without it.

**Cause:** the checker, as far as one run shows. It took the moment at which a file's status became `SAVED` for its ack. But the status also changes when a quorum lists the header, and only receipts wait for readers' leases.
For text the same checker already kept the two apart: an ack binds syncs that complete after it, and a status those that begin after it.

**What was run.** The recorder now notes each header's own ack, on any device, and holds files to both rules. In 300 s of faults on five nodes, with 3,926 complete syncs, no file broke either.
A reader lacked a file with a recorded ack 33 times. The old rule would have reported two of those, and in both the ack came after the reader's completion. The first 17 cases were not judged again.

**Wrong guess:** that a header's receipt skips the leases. `Writes` holds back every receipt alike. The product is unchanged.

**A second recorder** was built by the tester of the cluster, and ties each header's ack to its file. Under 11 faults, all 1,164 photos had an exact ack, and none of 80 absences came after one.
The old rule would again have reported two, acked 48 and 136 ms after the reader's completion. So this has left the known issues.
