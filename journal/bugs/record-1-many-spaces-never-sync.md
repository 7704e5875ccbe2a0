# record-1: a device with 31,000 bundles to fetch could never sync

Status: fixed.

## How it showed

The tester of the cluster under load found it by reading the code; the steps are theirs. A new device in 80 spaces of 500 bundles got
none of them, and the nodes kept losing their links to each other. When we ran their script, two syncs brought 0 of 40,000 changes and
cost 245 links.

## The cause

Each shard listed up to 8,192 ids for a `Read`, and a node put the listings of all its shards in one frame. With four shards or more
that could pass 1 MiB, and a link that is given such a frame closes. The device then asked the same again.

The tester named a second sum, and did not run it: a `Read` had up to 256 asks, each with up to 1,024 prefixes of 8 bytes.

## The fix

- A node lists at most 16,384 ids for a `Read`, shared equally among the shards that it concerns. A listing that its share cuts short has
  `more` set, under the signature, as before.
- The listings are also packed into answers by their bytes, each signed apart. So nothing else that a listing carries can overflow a
  frame. Devices of every version check each answer by itself.
- A device packs its asks into reads by their bytes, as well as by their number.

Splitting the answer would have been enough for the frame. We share the ids too, because a gateway must keep room for the largest answer
before it asks ([record-3](record-3-slow-downloads-kill-gateways.md)), and 2.4 MB for each node and read was too much.

We went through the other frames by their limits. The largest are a `Stored` in its receipt, at about 0.9 MiB, and a `Put` at about 0.8.
A `Share` between shipmates had no limit, and would have passed 1 MiB at 16,000 to 32,000 spaces in common. Past 12,288 it now goes in several frames, which takes
this version on both devices.

## What it cost

With news in spaces on eight shards, a shard's first pages hold 2,048 ids, where they held 8,192. The rest takes a further round trip,
and such a round cannot be the last. We did not time it.

## Tests

`SizeLimitsTest.anAnswerFromEightShardsFitsAFrameAndSaysWhatItLeftOut`. To be quick, it repeats the asks of a real read 32 times instead of
making 38,000 bundles. `ChunksTest` checks the packing, and `SharePagesTest` and `aShipmatesListOfSpacesMayComeInSeveralFrames` the two ends of a long `Share`. No test makes a device with the 130,000 unlisted items that overflow a `Read`.
