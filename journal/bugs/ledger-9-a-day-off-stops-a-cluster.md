# ledger-9: wrong clocks, or a day switched off, stop a whole cluster

Status: fixed. No date decides anything about a disk any more; see [notaries](../notaries.md). The rest of this entry is from before that.

**Found by** the tester of the project's own record, who also wrote the script. All nodes reboot with clocks 25 hours ahead, and every partition waits.

**Cause.** It is the guard against [K4](k4-former-replicas-vouch.md). Three disks that were off for a day see just what three old disks of replaced nodes see, and a clock that jumped looks like a day.
Whatever lets the first vote unasked lets the second say a false "up to date". So the wait stays.

**Changed.** The status asked the operator to accept a loss. It now names `cluster vouch`, which ends this wait with no loss and no new generation. The manual no longer says that nodes which all come back need no help.

**Fix.** A node judged its disk once, at its start, which is when a rebooted machine's clock is most often wrong. The cluster stayed shut after the clocks were set. It now judges again every few seconds, as a restart would.
A clock that is set to before the last run ends no wait. On real nodes whose clocks went from 25 hours ahead to right, a tablet got up to date with no operator.

**Test.** `RestoreStateTest`. I saw it fail without the fix. The script leaves the clocks ahead, and still shows the wait.
