# A damaged bundle that never left the device could not be mended

Status: fixed.

Known from the manual's own list of what salvage could not do. It is the same bug as
[TABLETS-2](tablets-2-a-damaged-unsent-bundle.md), which has the cause, the fix and the test.
