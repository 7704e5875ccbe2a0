# An older sign-off replaced a newer one that it never saw

Status: fixed.

**Found** by a tester, with `gangway-7-an-older-sign-off-replaces-a-newer-one-that-it-never-saw.py`. The customer got the uncorrected figure, for good.

**Cause.** `StoredPast` gave seals and review notes that waited for their past. A new seal listed those as replaced, and `Seals` believed the list.

**Fix.** Seals, notes and an attachment's history are read from merged changes only, also in the index. A seal replaces only those on its list that it follows, which mends the seals that were made already.

**Test.** `HoldingStoriesTest.aSignOffThatWaitsForItsPastIsNeitherListedNorReplaced` and `SignOffTest.aSealDoesNotReplaceOneThatItListsAndDoesNotFollow`, which failed without the fix.

**Cost.** The history of a report with an amending sign-off is read once in a process, and the answer is remembered for 1,024 seals. The mending waits for no format level, so on a report that was signed wrongly 0.6.0 still issues the older version, where 0.7.0 asks which. I chose that over agreeing on a wrong answer. A review note that 0.6.0 closed unseen stays closed.
