# Fetching a bundle was quadratic in its photos

Status: fixed.

A photo over 1 MB has an index part. As each arrived, `Fetcher` looked up every chunk of the whole bundle again, holding the shard or the device's lock.
The port workloads' photos were too small to have an index, so no run showed it.

An index part now leads only to its own children, through `Intake.wantedChildren`, so a device still takes only its own sheets of keys.
There was a second such path. An item whose parts a later item had asked for first was walked again at every frame. It now remembers what it waits for.

| | Before | After |
| --- | --: | --: |
| Lookups for 200 photos of 10 chunks, in `FetcherTest` | 890,488 | Under 22,000 |
| The same, named by two items that arrive out of order | 1,953,214 | Under 44,000 |
| 1,000 photos of 2 MB from a shipmate | Failed after 235 s | 14.5 s |
| 400 photos of 3 MB: a returning node's CPU | 68 s | 18.5 s |
| Other ships' worst sync meanwhile | 45 s | 0.4 s |
| The longest wait for a read on a tablet that downloads them | 54 s | 0.3 s |

The last four "before" figures are from a study of 0.3.0. All are single runs on a busy machine.

**What was kept.** All of an item's parts are looked up once more just before it is stored. Counting arrivals instead would spare that, but a part that was
here at the start may since have been reclaimed or freed, and a bundle must never be stored without its parts.

**What was not done.** A cap on a new bundle's photos would leave the large bundles that 0.3.0 stored. The study measured 19 s, 0.3 s and 0.3 s for
the last three rows with bundles of five, so at this size a cap has nothing left to gain.
