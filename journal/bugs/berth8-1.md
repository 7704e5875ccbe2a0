# berth8-1: a tablet that follows a ship again at sea can start no report, and sign none (CAUSED by the fixes of gangway-5 and -15)

Status: open. This is its tester's account; no fix has been tried.

**Steps.** Unfollow, without freeing. At sea, `space follow`, then a whole sync file and a meeting with a shipmate who is up to date. The tablet has every item that the cluster has.
**Seen.** `doc put` of a new name and `doc sign` are refused until it reaches the cluster: "was unfollowed; follow it and sync", which it has done. There is no override.
After `follow`, the page's *New report* opens a report that is "Not stored yet", with the same advice. A folder that 0.6.0 left so is blocked by the upgrade (`--upgrade`). 0.6.0 allows both (`--control`).
**Promise.** The brief's offline work. The manual now states the refusal, but a new member beside the same shipmate may do both. The journal's cost of gangway-5 does not name this case.
**Cause.** `Coverage.readFromShipmate` never ends `FOLLOWED_AGAIN`. A tablet that freed nothing has all that it ever knew; for one that did, `FREED_HEADS` could tell.
