# Revoking an administrator made its spaces read-only

Status: fixed.

The tester of access revoked an administrator while another was in mid-sync, and also by a courier whose file
had dropped the entry. Either way, writers were then told that a space which everyone knew might be an impostor.

**Cause.** A revocation was written three times: as an entry of the list, as a note in the directory, and as a removal
from the directory. An administrator who saw the note first took it for the work of 0.1.0, and published a revocation of
its own that kept no space. The removal caused [two](access-9-winner-loses-the-organization.md)
[more](access-21-tablet-in-no-directory.md) bugs, since it knows nothing of lateness or reinstatement.

**Fix.** A revocation is now only its entry. The directory loses the device as every space does, at a sync, once the
cluster has judged the entry. `NoteJudge` decides from the list which notes count.

Notes by 0.2.0 can still overtake their entries. An administrator now compares lists again before it acts on one. And
0.1.0 removed a device from its spaces as it revoked it, so a device that was removed from none keeps its spaces.
That guess fails if the device had left some space earlier; `org vouch` then mends it, as it does spaces that this bug has already hit.

**A wrong turn.** I first let any note of a revoked author count if the revocation kept its device. On rereading, a thief
could then have backdated a note that gives a kept device the thief's encryption key. Demanding that the note stand
had the opposite fault: a note that the revoker got by file reaches the cluster late, and is overruled. So a revocation
now keeps the directory records that its author has seen, by id.

**Cost.** 32 bytes in a revocation for each such record. One more round trip when an old note has no entry.

**Tests.** `DirectoryTest`. The second comparison has no test of its own.
