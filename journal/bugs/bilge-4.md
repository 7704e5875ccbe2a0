# bilge-4: up to date without its space

Status: open. This is its tester's account; no fix has been tried.

- Steps: four nodes are backed up. A tablet is added to a space. The cluster is restored. One node's newer backup (or, with `--own-disk`, its disk) turns up, and is handed over by recovery.md.
  That node had the space, and not the tablet's inbox. A shipmate, who now sees the tablet as a member, saves a report. The tablet syncs twice.
- Got: `up_to_date: true`, no warning, nothing left out, and no space. The granting admin does not sync meanwhile, as at sea; by protocol.md its sync would mend it.
- Promise: P4, even as weakened, since the report was acked after the restore. BAK7.
- Cause: `Startup.onceProven` asks `LostNotices` only before a replica's first vote. `HandoffReceiver` and `Follower` later take in grants, and make no notices.
- Fix: survey a node that starts on a restored store, and offer the notices before its grants spread.
