# K22: the host could lose a removed device's acked work unnoticed

Status: fixed, for as long as the device keeps the space. No fix beyond that: one that has erased it has no copy, and a revoked one cannot sync.
Its [photos](album-2-a-removed-tablet-erased-a-lost-photo.md) are offered too, and it [erases only after a complete sync](roots-1-a-failed-sync-erased-the-last-copy.md).

It was left open in an earlier round ([saved-work.md](../saved-work.md)), and the tester of known bugs wrote its script. A removed tablet hands in its
work, and the cluster is restored to before that. The tablet was up to date, called the work saved, and gave no warning.

Losses are found by reading, and a removed device reads no more. So its acked items in such a space now stay in the outbox, and each sync offers
them again. That alone would miss work that was acked before the device heard of its removal, which no member need have seen. So its last bundle
is offered too. If that is lost, the replicas name what it needs, one step back in each round.

The cost: a device that has left a space where it wrote, and has not erased it, always has something to offer. An idle sync then takes one
more round trip, and its files hold those items. A device that stays online offers them once on each connection, not with each edit.

`LostHistoryStoriesTest.aRemovedDevicePutsBackItsWorkThatTheHostLost` shows both cases.
