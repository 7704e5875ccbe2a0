# Coming back when the servers do

**Problem.** The background sync's wait doubled to five minutes, and an edit did not end it. After ten minutes' outage the last of 100 tablets took 233 s (from a study that the project was given, not our own).
A tablet that woke with dead links took them for idle until five checks of 15 s had passed.

## The wait

Capping it at 30 s would be enough on a free link. But an attempt also searches for a newer map, for up to 16 s, and a metered link was to cost no more than before.
So the old attempts stay, and brief ones fill the waits: three dials, or one if metered, every 17 to 34 s. Failures that no server's return mends, such as a revocation, keep the long waits.

Dials in an outage of 1,300 s, in the simulation at a round trip of 600 ms, one seed.

| | All three nodes dead | Two dead | No route |
| --- | --- | --- | --- |
| Before, metered | 392 | 1,232 | 418 |
| Brief attempts of three dials, thorough ones half as often (not metered; before: 402, 1,237, 496) | 541 | 1,208 | 553 |
| Ending at the first failed dial, thorough ones a third as often | 439 | 1,103 | 451 |
| A fifth as often | 394 | 985 | 428 |
| **A third as often, and no hedging in a brief attempt** | 338 | 959 | 389 |

I had guessed 160 dials for a thorough attempt, and it is about 50. And a brief one made five, not one, since on a slow link the hedges go out before the first refusal is back.
The price on a metered link: one dial may meet a node that is still down, which costs another wait, and a cluster that has moved is searched for every 11 minutes, not 4.

An edit starts an attempt at once, and at most one in 5 s, since someone may type for hours at sea.

## Waking

A timer of 2 s reads the lease clock, which counts sleep. After a gap of 8 s the device drops its standby link and syncs, which finds a dead link within five round trips.
Syncing only if no pulse had come was on paper no good: the kernel may hold pulses from early in the sleep. Links that die while the device is awake still take up to 75 s to notice, or 18 s if metered.

## Figures

Real processes on four cores of a busy machine.

| | 0.5.0 | Now |
| --- | --- | --- |
| 100 tablets after ten minutes' outage, p50 / p99 | 93 / 233 s (the study's) | 11 / 32 s |
| Frozen for 20 s while its links die silently, until it has an edit, three sleeps | 18.8, 0.7, 1.1 s | 0.9, 0.6, 0.6 s |
