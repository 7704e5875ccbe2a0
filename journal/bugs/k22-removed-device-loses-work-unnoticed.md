# K22: the host could lose a removed device's acked work unnoticed

Status: fixed, for as long as the device keeps the space. One that erased it before the restore has no copy, and nothing can mend that.
Its [photos](album-2-a-removed-tablet-erased-a-lost-photo.md) are offered too, and it [erases only after a complete sync](roots-1-a-failed-sync-erased-the-last-copy.md).

It was left open in an earlier round ([saved-work.md](../saved-work.md)), and the tester of known bugs wrote its script. A removed tablet hands in its
work, and the cluster is restored to before that. The tablet was up to date, called the work saved, and gave no warning.

Losses are found by reading, and a removed device reads no more. So its acked items in such a space now stay in the outbox, and each sync offers
them again. That alone would miss work that was acked before the device heard of its removal, which no member need have seen. So its last bundle
is offered too. If that is lost, the replicas name what it needs, one step back in each round.

The cost: a device that has left a space where it wrote, and has not erased it, always has something to offer. An idle sync then takes one
more round trip, and its files hold those items. A device that stays online offers them once on each connection, not with each edit.

`LostHistoryStoriesTest.aRemovedDevicePutsBackItsWorkThatTheHostLost` shows both cases.

## A revoked device

It cannot sync, so it obeyed `--erase` on receipts from before a restore, and destroyed the last copy. We first thought that it could not know. But the gateway that turns it away can name its map's generation, which each confirmed restore raises.
If that is past the one of the device's last complete sync, it keeps its spaces, and says why at each sync. Reinstated, it puts the work back. `space erase --force` and the recovery key's `--erase --force` still erase.

The cost: after a restore, wiping a stolen tablet takes the recovery key. So it does for one that has not synced since its upgrade, if the cluster was ever restored. A host that hides a restore, or a gateway before 0.5.0, tells it nothing.

`LastCopyStoriesTest.aRevokedTabletErasesOnlyIfItHasSyncedSinceTheRestore` failed before.
