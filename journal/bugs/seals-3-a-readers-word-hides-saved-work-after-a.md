# seals-3: a reader's word hid saved work after a short sync

Status: fixed. It came with the fix of [checks-2](checks-2-members-differ-during-a-demotion.md).

A tester of the dates that travel found it, and proposed the first two options below. After `sync --access-only`, a member held a report that it had from the cluster, and that the replicas had dated as in time.

**Cause.** The replicas' dating named a bundle that the member lacked, so a reader's empty word was in force. A member answered such words at sea and after a failed sync, but not after one that completed.

| Option | Verdict |
| --- | --- |
| Members' words hold nothing once any valid dating is here | Argued only. A thief's edits would show on every member that lacks a bundle which the dating names. |
| Answer at the end of every sync | Argued only. A sync that is up to date would leave a record unsent. |
| Answer in each round, once the replicas have | Built. The same sync uploads the word. |

**The same mistake elsewhere.** Work that came from a shipmate was not spoken for until a full sync, even once it was acked and the replicas had not called it late. It now is.

**Cost.** One more record, from a member that lacks what the dating names and knows of work that no word names.

**Tests.** `LateWorkStoriesTest.aWordThatAShortSyncBringsHidesNoSavedWork`, which I saw fail without the fix. `OpenCasePropertyTest` now has short syncs too.
