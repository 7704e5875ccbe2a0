# Unsafe defaults in the local API

Status: fixed.

Found by an outside review of the record, by reading. Each of these let a caller confirm what it had not seen.

| Was | Is | Test |
| --- | --- | --- |
| An erasure's `plan`, `confirm` and `withdraw` with no `documents` meant everyone's requests | That takes `"pending": true` | `ErasureApiTest` |
| `/admit` admitted whatever was held by then, with edits of other documents | It takes the `bundles` that the caller saw, and lists the other edits first | `HeldWorkTest` |
| `/roster/apply` did not sync, and so held saved work | It syncs first, or takes `"offline": true` | `HeadOfficeTest` |
| The guide planned again to get the code | It confirms the plan that it showed | `GuidesTest` runs it |

Cost: programs must send those fields.

## The library

`Space.remove`, `withdrawApprover` and `People.apply` did not sync, so in port they held saved work or voided saved sign-offs. So did the local API's withdrawal.
They now try to sync for 10 s first, and `withoutSync()` leaves that out. The commands use it, since they sync by their own options.

With no link a removal goes ahead and says so, as `space remove` does, and what it holds is reported and can be admitted. The others [refuse](purser-5-a-failed-first-sync-was-dropped.md).

| Not built | Why |
| --- | --- |
| Refuse without a sync | Removals are promised to work offline. |
| Date the removal at the replicas, and admit what was saved before it | It takes in all that a stolen tablet saved until its remover reached port, and changes what a shipmate may have signed. |

**Tests.** `SavedWorkTest.aRemovalKeepsAnAckedEdit…` and `aWithdrawalKeepsAnAckedSignOff…` failed without the fix. Existing tests that remove without a sync now say so.

**Cost.** Each such call uses the network, and waits up to 10 s where there is none.
