# K19: a slow device in 7,000 spaces never finished a sync

Status: fixed. The sync now ends "current as of", and says why. As over a slow link, it does not claim "up to date".

The project's own measurements found it ([device-sync-cost.md](../device-sync-cost.md)). With the compiler off, such a device had not finished after 100 s. A script shows it with 3,000 spaces.

## The cause

Its work under a lease grows with its spaces, and a lease is capped at 4 s. Only a slow link ended a sync with "current as of". A slow device went on trying.

## The fix

After two rounds in a row that outlast the cap, though no gateway held them, a device in 1,000 spaces or more ends its sync "current as of" the last, and advises following fewer spaces. With fewer spaces it takes eight.

We first chose three rounds. Two existing tests rightly demand that a sync outlives four pauses of the device, and 20 s of slow servers. With eight for all, the script ran out of its 45 s. So the number of spaces decides: only with many is lateness likely to be the device's own work.

"Up to date" would need a longer lease, which every writer in those spaces and every restart would wait for.

## What it cost

A fast device in that many spaces also ends so if its replicas take over 3.6 s twice in a row, where it went on trying.

## Tests

`ThinLinkStoriesTest.aDeviceThatIsAlwaysTooSlowForItsLeasesEndsAndSaysWhy`. Only the script has enough spaces for the shorter limit.
