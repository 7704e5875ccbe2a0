# core-8: a fetch failed in a gateway's line

Status: fixed.

The tester of the core under load found it; the steps are theirs. While 400 tablets uploaded, `doc attachment --fetch` failed after 14 s with "no
replica sent a good copy", though all three were sound.

## The cause

A fetch took about 4 s of nothing but pulses for a frozen replica. It did not look at what the pulses said: that its request was still in line.

## The fix

Time in which the gateway holds the request does not count against a replica.

The tester's notes had a lead of the same kind: a sync with no timeout gave up after a minute in line, and lost its place. Our test showed that too. It
matters more now that [slow downloads take turns](record-3-slow-downloads-kill-gateways.md). So for syncs and fetches, waiting in line counts as
progress, for up to 15 minutes in a row. Without that bound a line that never moves would hold a command for ever.

## What it cost

A command with no timeout may now wait 15 minutes at an overloaded cluster, where it exited with 75 after one or two.

## Tests

`BusyGatewayStoriesTest.aLookupWaitsItsTurn` and `aSyncWithNoTimeoutKeepsItsPlaceForMinutesButNotForEver`.
