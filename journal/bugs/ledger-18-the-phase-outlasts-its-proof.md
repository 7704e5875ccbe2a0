# ledger-18: the phase `UP_TO_DATE` outlasted its proof

**Found** by an outside review of the record, by reading. The phase stayed while servers were frozen, or once the link had become too slow for a lease.

**Cause.** Timed syncs take no lease, and kept or brought back the phase however long they took, and over whatever new link.

**Fix.** One that outlasts the longest lease, or loses its link, ends the phase. A sync with leases follows, which gives `UP_TO_DATE` or `SLOW_LINK`. A lease in every timed sync was rejected: it holds up writers, and notices nothing sooner.

**Test.** `BackgroundStoriesTest.aRenewalThatTakesLongerThanALease…` failed before: the phase came back with no lease. It was not run on real processes.

**Cost.** One more sync after each such timed one. Between syncs, a silent link can still be told from an idle one only by waiting, so the phase keeps its time.
