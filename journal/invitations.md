# Joining by invitation

## The problem

Enrolling 2,000 tablets took 4,000 files, two compared fingerprints each, and a terminal (from a study that the project was given, not our own).
The aim was a link that is used once, five minutes for the fleet, and a host that can neither use a link nor learn a name.

## What assumed that this did not exist

| Assumption | Now |
| --- | --- |
| A stranger gets nothing from a node but the map | It can leave a request, if an administrator signed its invitation. |
| A connection that has spoken has earned its place | One that asks to join stays among the silent, which give way first. |
| A roster names only enrolled devices, or brings their requests | The request `invitation` states that a device is awaited. A misspelt name is still refused. |
| A person exists only through a device, a team or a role | Or through an awaited device. Renames and `people revoke` cover it. |
| Every administrator knows every kind of fact | 0.5.0 passes over a note with a new kind, so those have notes of their own. Its `people revoke` cannot clear an awaited device, so one counts only if it follows every revocation of its person. |
| A person watches each enrolment, and syncs afterwards | The answer leaves only once the enrolment and the grants are saved. |
| A device that has not joined never dials | It does, with no sync loop, since that needs a workspace. |
| The app starts with an open device that has joined | A small server comes first, and hands the browser on. |

## Who holds the secret

| Option | Why not, or why |
| --- | --- |
| The directory holds each secret | Links could be shown again. But a stolen administrator's laptop would hold every open invitation, and its thief could join after its revocation. |
| Requests are sealed to a public key of the firm | That key needs handing on, and replacing at each revocation. |
| **The secret gives a signing key and a key for two letters. The directory has the public key and the letters' key.** | Chosen. Only a link's holder can sign. A stolen directory reads a request, which holds a name and public keys that it knew already. |

The maker did see the secret, so revoking it ends its open invitations. The link has the maker's credential and signature, 162 of its 390 bytes, so a node can refuse strangers without keeping anything.
Without that, anyone could fill the mailbox, and have the administrator's device sync for each batch.

## Where requests wait

| Option | Why not, or why |
| --- | --- |
| As items in a replicated space | Strangers would write to disks, under no quota, with a new kind of item to expire, restore and gate by level. |
| Nowhere: the node only connects two live links | A tablet and an administrator who are never online together would never meet. |
| **In a node's memory, and the tablet asks again** | Chosen. A node that dies or is restored loses only time, and there is nothing to migrate. |

It cannot also carry the fleet's statuses, which must outlast a node.

## Once

| Option | Why not, or why |
| --- | --- |
| The node marks an invitation as spent | The host would decide, and a restart would forget. |
| Only its maker answers | A copy of the maker answers too, and a lost maker strands its links. |
| Enrol at once, and revoke the loser later | The loser has had the ship's keys. |
| **Save a claim, sync again, and enrol only if it is the only one** | Chosen. By P4, of two claims the later one's administrator sees both. It needs no identity, so clones and copies are covered. |

If both see both, neither gets in, and the link must be replaced. A use that comes after a known claim is noted as too late, and blocks nobody.
A cluster that is restored can lose a saved claim, and a hostile host can hide one. Two holders of one link can then both get in, which is reported when the administrators' records meet.
Expiry is by the answering administrator's clock. A request that waited past it is refused, since nobody else's word for the time can be trusted.

A round takes five syncs, however many requests it has: one to be current, one to save the claims, one to read after that, one for the enrolments and one for the grants.
Grants come last so that no space has a member whom a lost directory entry would leave unknown.

## Times

`mvn verify -pl cli -am -Dtest=InvitationBenchmark` has 2,000 tablets, 400 at a time, go from empty folders to being up to date in three of 200 ships each.
The tablets, the administrator and three nodes shared four cores of a busy machine, on loopback. Two runs each:

| The administrator uses | Making the links | Until all have their ships | One tablet, median | p99 |
| --- | --- | --- | --- | --- |
| The library | 0.5, 0.3 s | 58, 50 s | 10, 8 s | 18, 14 s |
| The command | 9.9, 9.7 s, with QR codes | 67, 77 s | 12, 12 s | 23, 25 s |
| The local API | 1.3, 2.0 s | 72, 79 s | 13, 13 s | 21, 25 s |

That is four times as fast as the aim, so it was not profiled.

A member's sync of one edit was timed beside 150 strangers' requests a second, sent from the same four cores, in six pairs after a warm-up.
Its median was 11 to 14 ms without them and 12 to 17 ms with; its p99 was 16 to 28 ms and 24 to 40 ms. That rate is below a node's limit, which only the simulation has passed.
Each stranger still costs a TLS handshake, like any connection.

## Wrong guesses

- A node lent each request to one call for 20 s, to spare two administrators the same work. A test then closed the app and ran `invitation answer`, which found nothing: the app's last call had taken the request. A call that does not wait now gets lent requests too.
- A device that was enrolled, and had yet to hear, was always told yes. A tester killed an administrator between enrolling and saving, withdrew the link elsewhere, and the tablet later got its ship. Now a withdrawal that has not seen the enrolment wins at every later step, and is reported; a roster that drops a device states one too. The random test had checked only links that nobody held yet.
- Any administrator answered, so one outside a ship let a tablet in without it. It now leaves that request to another.
- The first plan wrote the owner and the entry in the usual order, facts first. An administrator with only the facts would have called a half-saved approval "withdrawn". Entries now go first.
- The Android tests hung now and then, which looked like a deadlock. Robolectric's clock stands still, so no timer of a sync fired, and a revoked tablet that had to dial a fourth time waited for ever. With a frozen clock the library alone hung on the 34th try; with a real one, in none of 150.
