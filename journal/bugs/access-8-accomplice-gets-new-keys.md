# A shut-out accomplice got every new key

Status: fixed.

The tester of access had a stolen administrator's tablet enrol `spy` and add it to a space, before its
revocation reached port. Servers turned `spy` away, yet every new key was wrapped to it. No notice named it, and
`org revoke spy` did not know it.

**Cause.** Keys were withheld by device id, and a cut certificate names none. Members never see credentials.

**Fix.** The report proposed that the admin who removes the thief suspend such devices. That leaves informed
members wrapping keys to the spy until an admin syncs, and would hold the work of an honest tablet that the revoker merely had not
heard of. Instead:

- `Strangers` finds the members that are there only on a revoked administrator's word, from the records and the list.
  Every member can do that at once. They keep their role, and get no key.
- A revocation also keeps the enrolled devices that its target is known to have added. For others, and for revocations
  made by 0.2.0, an administrator's sync vouches for those that the directory lists.
- An honest administrator may have granted the spy, as `space create` does for every administrator. Only the directory shows that
  it is cut, so an administrator's sync reports it in the list. A report has the form of a late revocation, because
  0.2.0 refuses new kinds of entry and already withholds keys for those.
- `status` names each such device, and `org revoke` finds it by the name that a space gives it.

One trap: closing a demotion grants anew, so a thief could have had its spy upheld by adding it and then demoting it.
A stranger's demotion is not closed.

**Cost.** An honest device that a revoked administrator added, unseen by the revoker, reads nothing new until an
administrator has synced. The list grows by an entry for each such device or batch.

**What remains.** A spy that the revoker had seen enrolled is kept, by design. One that an honest administrator granted
gets keys until some administrator has synced.

**Tests.** Four in `RevokedKeysTest`, and `RevokedKeysPropertyTest`, in which spies enrol spies.
