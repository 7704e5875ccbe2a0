# core-5: a revocation waited for ever at a gateway whose disk hung

Status: fixed.

The tester of the core under load found it; the steps are theirs. With node 0's fsyncs hanging, the sync after `org revoke` ran to its timeout
whenever node 0 was its gateway, and named no cause.

## The cause

The gateway waited for its own fsync with no limit. Its pulses meanwhile said that the request was being held, so the device never doubted it.

## The fix

If its own fsync is not over 5 s after the other nodes have answered, the gateway refuses with `NOT_READY`. A device that is refused a revocation already
takes the next gateway. The tester also offered to ack on a majority of the others. We kept the meaning of the ack, which counts the gateway's own disk.

## What it cost

Such a sync takes 10 s or more: 5 s here, and 5 s while the next gateway waits for the same node.

## Tests

`PartlyCutStoriesTest.oneWhoseDiskHangsWhileItTakesARevocation`.
