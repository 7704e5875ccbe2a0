# ledger-24: earlier devices wipe unsent work, and keep each other out

Status: closed. That release no longer [runs beside this one](../one-earlier-release.md).

**Found** by the tester of the known issues, from reading. It has two parts, and both end once the devices are upgraded.

**The wipe.** A tablet on 0.3.0 obeys any administrator's `org revoke --erase --force`, and deletes work that exists nowhere else. Later releases take that order only from the recovery key.
A script showed it through upgraded nodes. In its control the tablet was upgraded, and kept the work.

**The crowd.** Earlier devices do not back off from a swamped node; [an earlier run](../tablets-that-stay-online.md) showed that with 15,000. This part has no script, since it takes thousands of old devices at once.

**Cause.** Those releases' own code, which cannot be changed.

**Left to try.** Nodes could turn an old device away without showing it a forced order, unless the recovery key gave that.
