# TABLETS-10: a serving shipmate dropped a metered tablet's work, and neither said so

Status: fixed.

The tester of tablets found it. A tablet whose work built on a photo that it had not downloaded dialled a shipmate. It printed "Synced" and
exited with 0, and the shipmate had none of the work.

Each side reported only what it had itself failed to take, and a serving device has nobody to tell. The last `Share` now carries the sender's
problems, up to 64, and the other side fails with them. So whoever dials hears of both directions. An earlier release sends none, and
ignores them.

`StorageControlTest.aShipmateTakesNoBundleWithoutItsAttachmentButTakesTheRest` now dials both ways.
`NewerFormatStoriesTest` now expects both sides to fail, where it expected one.

A later check took the fix out of a scratch copy: with no problems in the last `Share`, the first test failed at the sync that is dialled the other way.
