# A member that had not seen the revoked device's grant started no new key

Status: fixed.

The tester of access added a tablet after a shipmate's last sync, revoked it, and told the shipmate by file.
The shipmate refused the thief's files, but wrote under a key that the thief had.

**Cause.** A member barred only the revoked devices that it knew to be members.

| Option | Verdict |
| --- | --- |
| Put revoked devices' grants in a file | Argued only. The revoker may lack the grant too, if another administrator made it at sea. |
| A new key at each revocation heard at sea | Argued only. A member in port can lack that grant as well. |
| A new key at each change of the list, in every space, at the next edit | Built |

To share that key, a member must know which list an epoch's author had. A new field would have been refused by
nodes of 0.2.0. But older builds read only as many sealed keys as the record names epochs, so the list's hash
and length go after those.

**What the random test found.** The first version passed the scripted tests, and failed seed 13 of the new
`RevokedKeysPropertyTest`: a shut-out device had a new key. I did not trace that seed. I guessed that a member had got
the new epoch without the list, and mended the device's grant, as holders do unasked. An existing test even
expected that, and a host that withholds the list can bring it about. Now a member hands on no key whose author had a
longer list, or another of the same length, and 60 seeds pass. A member whose list is longer and still lacks the
entry cannot tell; that takes a host that withholds an older entry and delivers newer ones.

A hostile writer could claim a list that never comes, so the rule holds only while the epoch's author is a member.

**Cost.** After any revocation in the organization, the next edit in each space starts a key: one wrap for
each member. Writers who are apart each start one. An organization with any revocation pays that once at the
upgrade, and once in each new space.

**Tests.** `RevokedKeysTest.aWriterThatNeverSawTheGrantStartsANewKeyToo`. Its test of an uninformed member now demands
that the key is *not* passed on, and plays an older build for the half that it checked before.
