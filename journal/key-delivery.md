# Getting a new key to 40,000 members

## The problem

A removal must take its administrator under 15 s, and cost each member under 10 KB. HPKE seals in
141 µs (MEASUREMENTS.md), so 40,000 wraps take at least 5.6 s. They total 3.6 MB, which no member can
be asked to fetch.

A key tree, as in MLS, would make a removal logarithmic. We did not build one: concurrent updates to
it need an order, which offline administrators do not have, and the flat scheme fits the budget.

## The layout of the wraps

We laid out 40,000 wraps of 80 bytes with `Wraps`, changing its two constants, and took the worst
member's path. Each fetch depends on the one before.

| Wraps a sheet | Branches a node | Bytes on the path | Fetches | Parts in all |
| --: | --: | --: | --: | --: |
| 200 | 200 | 25,801 | 1 | 200 |
| 64 | 700 | 30,697 | 1 | 625 |
| **32** | **48** | **5,850** | **2** | **1,277** |
| 16 | 16 | 3,107 | 3 | 2,667 |

No single level fits, so we took the fewest fetches that do. Up to 64 wraps stay inside the record: a
crew can then relay a new key at sea, where a shipmate holds no sheet but its own. The end-to-end
figures are in [access.md](measurements/large-spaces.md).

Grants are not split that way. Every member must check every author, so a newcomer to that space
downloads all 40,000. Proofs carried in each bundle would avoid it, at a cost to every bundle.

## Repairs

Who lacks a key after a race follows from the records, with no sheet fetched, so any holder mends it
unasked. Only the victim can see a bad wrap, so it publishes a request. A wrap is bound to its space
and sender. Otherwise a member of two spaces could be fed one space's wrap as the other's epoch, and
would "repair" that key to an outsider.

## A wrong guess

A hostile writer can start an epoch that nobody can open. To let its removal end the wait, the first
version ignored a removed device's epoch unless a bundle *in effect* used it.

Seed 330 of `AccessPropertyTest` showed a member that was "up to date" and lacked an edit. The edit
was under a good key, but depended on a *held* edit under the ignored one. A device now asks for every
key that it lacks, and waits if any change in effect depends on one. It follows changes' dependencies
and not bundles' headers, because a header can name anything, which would let the vandal make the wait
permanent.

## Revocations

Any entry in the revocation list spoils every space's key, since a member [cannot know of every grant](bugs/access-13-key-of-an-unknown-grantee.md). The first column is from a study of 0.3.0, and not my own.
The second is one run of its trial with 40,000 members, on a machine so busy that one key took 11 s of CPU where the study's took 7.

| | 0.3.0 | Now | By which change |
| --- | --- | --- | --- |
| The admin's sync after ten revocations | 72 s, 37 MB | 11.9 s, 3.7 MB | One key, after the last removal that is due |
| A writer's next edit, after a device in no space is revoked | 6.5 to 6.9 s and 3.7 MB for each writer | 24 to 29 ms, 1.9 KB | The admin's sync starts the key of a large space, in 11.4 s |
| Removing 2,000 in one call | 103 s | 13.5 s | An index of the members' names |

| Not built | Why |
| --- | --- |
| No key if the device was in no space, by the cluster's records or the revoker's | That is no proof: another administrator, or the recovery key, may have granted it at sea. Only a voucher provably bars nobody, and that now starts no key. |
| A second secret that only new epochs deliver, never grants, and under which the next key is sealed | It makes an outsider's revocation cost one wrap. But on a fleet's board nearly every revoked tablet is a member, and it needs a new kind of record. |
| Let the edit commit first, and wrap later | A change's hash covers its epoch's id, which covers the wraps. |

### Is a key ever provably needless?

It is if the revoked device cannot have the present key. A grant brings that key, and reaches its device by a shipmate or a file with nobody else hearing of it. We built three rules, and reverted each.

| Start no key if | Result |
| --- | --- |
| The writer knows no grant to the device (52cefa61) | The revoked device had the key of a later edit, in two scripted tests and at seed 10 of `RevokedKeysPropertyTest`. |
| The same, and the writer is the revoker and the only admin that the space has had (0750e9d5) | The 20 seeds pass. But the recovery key administers every space, and `evenTheOnlyAdminCannotTellThatADeviceIsInNoSpace` shows the leak. An admin whose folder was restored could also have forgotten a grant of its own. |
| The entry repeats a revocation that the epoch's author had (0174152d) | Its test passes. But two devices whose lists have one hash can disagree on whether the first entry is late, so this is no proof either. It would save a key only when someone adds `--erase` afterwards. |

| Argued only | Why it fails |
| --- | --- |
| The device has never synced, or its inbox has no notice | A grant at sea needs neither, and that is the host's word. |
| Every admin of the space signs that it has heard, and never granted the device | That is a proof. But one of them is the recovery key, which lies in a safe, and writers need a key until it has signed. |
| A grant brings no key until the cluster has acked it | A crew could add nobody at sea, and the host could hide the grant from the revoker. |

So **a voucher remains the only entry that starts no key.** A writer still wraps to everyone if it hears of a revocation before it can get the admin's key: at sea, or in the seconds for which that sync is wrapping.
