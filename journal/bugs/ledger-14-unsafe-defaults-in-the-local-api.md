# Unsafe defaults in the local API

Status: fixed, but for `Space.remove`.

Found by an outside review of the record, by reading. Each of these let a caller confirm what it had not seen.

| Was | Is | Test |
| --- | --- | --- |
| An erasure's `plan`, `confirm` and `withdraw` with no `documents` meant everyone's requests | That takes `"pending": true` | `ErasureApiTest` |
| `/admit` admitted whatever was held by then, with edits of other documents | It takes the `bundles` that the caller saw, and lists the other edits first | `HeldWorkTest` |
| `/roster/apply` did not sync, and so held saved work | It syncs first, or takes `"offline": true` | `HeadOfficeTest` |
| The guide planned again to get the code | It confirms the plan that it showed | `GuidesTest` runs it |

Cost: programs must send those fields.

`Space.remove` and `People.apply` still do not sync, like every call of the library that does not say so. What they hold is kept, and can be admitted.
Refusing them without a sync was argued, and not built: removals are promised to work offline. Left to try: date a removal at the replicas, as a demotion is, and admit what was saved before it.
That was worked through on paper, and not built. Admitting later changes what a shipmate may have signed meanwhile, and takes in whatever the removed device saved between the decision and the admin's next sync.
Syncing inside `Space.remove` would make a local call wait for the network. `known-bugs/run ledger-14` shows what is left.
