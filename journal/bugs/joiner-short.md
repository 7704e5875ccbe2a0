# A joiner's newest reports lacked an acked edit, and did not warn

Status: fixed.

**Found** by a tester's recorded load, `load-run.py`, in most runs. The simulation had been told to excuse it.

**Cause.** The newest reports were taken in a round of their own, and the sync was dated by a later one, which read only the access records.

**Fix.** If the last round finds a log longer than the cursor of the newest reports, it fetches their news itself, under its leases. What it cannot get is marked stale, and warns. A replica's cursor moves only if each listing's first quorum had that replica. See [what is here](../what-is-here.md).

**Test.** `HoldingStoriesTest.anEditThatIsAckedDuringTheSyncIsInTheNewestReports`, which failed without the fix. The simulation's P4 now holds these reports to the moment of completion, like any other.

**Cost.** Nothing if the space is quiet. Otherwise up to three more round trips in the last round, counted from the code. On a slow link to a busy space the lease may run out, and the sync is then only current as of that round.
