# keel-1: a courier saves nothing beside a stopped partition

Status: open. This is its tester's account; no fix has been tried.

**Steps.** Six nodes, two dead. A tablet's file has twelve reports in a space whose partition is stopped, and one in a space whose three replicas run.

**Got.** "Wrote receipts for 0 changes", after a minute. A plain sync saves the second space's report. Delivering again cannot help.

**Breaks** SAV11 and COU4 ("One refused space spares the rest"). It takes ten frames of the stopped space earlier in the file; with one bundle there it held.

**Cause.** `Trip` ignores the gateway's word that nodes are unreachable, so those Puts fill its window of ten, and every trip times out at the same place.

**Elsewhere (read).** One notice for an inbox in the stopped partition stops all spaces (`pastNotices`), and one photo there stops all later photos.
