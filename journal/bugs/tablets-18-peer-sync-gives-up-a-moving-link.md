# TABLETS-18: a sync with a shipmate gave up a link that was moving

Status: fixed.

The tester of tablets found it; the steps are theirs. A device that gave a shipmate 4 MB at 512 kbit/s said "the other device does not answer", while the bytes still crossed.

## The cause

The giver counted the bytes that it had handed to its socket, which takes megabytes at once. The taker said nothing while it read. After 10 s that looked like silence.

## The fix

A device that has read another KiB sends a pulse, at most every 2 s. Both sides also count that as progress, so the minute of a sync with no timeout does not run out
during one long stream. A pulse is far under 1 KiB, so pulses do not keep each other going. An older device ignores them, and sends none.

## What it cost

A frame of a few bytes every 2 s.

## Tests

`ThinLinkStoriesTest.aDeviceThatGivesAShipmateAPhotoOverAThinLinkHearsThatItStillMoves`.
