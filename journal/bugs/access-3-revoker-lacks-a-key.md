# A revocation held saved work that the administrator could not read yet

Status: fixed.

The tester of access had a tablet's edit saved under a key that was started at sea. An office device, promoted meanwhile, lacked
that key and revoked the tablet. The saved edit vanished on every device.

**Cause.** A removal left out every bundle that waited for a key. That was meant for a vandal who writes under a key that nobody
has, and so keeps everyone from being up to date.

**Fix.** A revocation keeps all that is not late, readable or not. Waiting for the key was the other choice, but a thief could
then put off its own removal for ever. `space remove` had the same fault, and now gives up only bundles whose key should
have come with its epoch, from a device that is out. A grant that merely raced the key is no such case.

**Cost.** If a revoked vandal left saved edits under a useless key, members are not up to date until an admin runs `space remove` on it
again. Their message says so. Work that this bug has already held stays held, and reported, until `space admit`.

**Tests.** Two in `KeyDeliveryTest`.
