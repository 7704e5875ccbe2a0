# A removal that fails still keeps its target out

## The problem

From the fault report: an admin removes a stolen tablet at sea, and is demoted ashore before the ship
returns. Her removal is undercut, so the tablet is a member again, and the next writer wraps the new key
to it. Nobody is told. We reproduced it with the released build and three servers: the stolen tablet
listed both documents that were written afterwards.

That was by design. A thief's removals of colleagues must fail, and the records of the two stories are
the same. So no rule can let the colleague back in and keep the stolen tablet out. We chose the error
that can be mended: a colleague waits for one `space add`, whereas a key cannot be taken back.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Let every removal take effect | It changes which stored bundles are held, so two versions would show different documents. A thief could also void any member's work. |
| An admin's device repeats each undone removal by itself | It would hold the unsent work of a thief's victims with nobody deciding, and the repeats could form cycles of their own. |
| Withhold keys, and leave the device a member | It could still grant itself, add an accomplice, or start an epoch that others write under. Each needs its own check, and servers would go on serving it. |
| Exempt removals that a later removal overrules | Removing the demoted admin again overrules all her fallen records, the honest removal among them. |
| **Take the role away, and leave the bundles' effect alone** | Every user of `liveGrants` then does the right thing: wraps, repairs, the choice of epoch, servers and the member list. |

"Until a grant follows the removal" is not enough by itself, since a suspended admin can sign that grant.
So its unseen grants are in doubt too, until a grant that is not in doubt makes it an admin again. With
that one lookup taken out, `RemovedDevicesPropertyTest` fails at its first seed, as it does on the old
code. With it, 2,000 seeds pass. CI runs 25.

## The earlier version

Version 0.1.0 takes a suspended device for a member, and would answer its request for the key. So an
epoch started while any device is suspended has tag 16, which that version cannot store, and no other
epoch is written under meanwhile. That also retires an epoch that a stored history has already wrapped
to the stolen tablet. In the run above, after the servers and the admin were upgraded, the old shipmate
stopped with "is this build old?", and the stolen tablet did not get the third document under either
build.

## What we missed at first

- **The cached role.** In that same run the upgraded stolen tablet did not say that it was out. Its sync
  ran out of time, because the role that the old build had stored was believed until a new record came.
  Such rows are now examined again.
- **Its unsent work.** A removed device may hand in its work, since that is held. A suspended device's
  would take effect, so servers and shipmates refuse it until an admin decides.

## The price

A removed or demoted admin that gets a backdated removal carried in can now keep anyone but the recovery
key out, each time until an admin adds them again. It gains no key and voids no edit.
`RightsPropertyTest` used to check that backdating changes no role once the recovery key has removed the
thief. It now checks that backdating ends no grant and brings nobody in. Settling a mutual removal takes
a second command, to add the honest admin again.
