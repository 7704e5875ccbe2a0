# trust-1: once a tablet was reinstated, its thief's reports verified

**Found** from a lead that an earlier fixer left. On real processes, a revoked approver's tablet issued a report. The tablet was then reinstated and added again. The firm held that report's edits, and `doc verify` accepted it under a fresh `org.json`.

**Cause.** The public file named only the devices whose revocations were in force. A reinstatement thus upheld all that the key had ever signed.

**Fix.** A reinstated device stays named. The file upholds its work that counts, as [for a leaver](stamp-5-a-leavers-true-report-is-refused.md), and also each grant and appointment under which it may sign now. The thief's reports rest on earlier ones.
In its spaces, any key that the directory lacks is named too, since the list of what the revocation kept is annulled.

**Rejected.** Treating it just as a leaver. Each of its later reports would need a new `org.json`, and so would a whole fleet's after a thief had revoked everyone.

**What no rule can mend.** A thief who has copied the key is that device again, and can sync for the new appointment. The guide now says to enrol such a tablet afresh.

**Test.** The cases of `UpheldWorkTest` with a reinstatement. I saw the class fail without the fix.

**Cost.** `org.json` keeps a hash for each seal of such a device. A right that it gets, or a space that it founds, needs a file that is newer.
