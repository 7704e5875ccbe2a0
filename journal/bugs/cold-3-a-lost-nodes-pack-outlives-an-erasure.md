# cold-3: a pack that only a lost node knew of outlives an erasure

Status: fixed. No release had it.

Seed 407,310,063 of the simulation found it, with an honest host and no restore. A photo reaches node 1 alone at 3.0 s, so it is not acked. No peer copies it. Node 1 moves it to both buckets at 10.0 s,
and is lost for good at 10.8 s. The document is erased at 14.0 s, and the other replicas first get the header at 15.8 s. No deletion of the pack is ever sent, and its ciphertext stays.

## Cause

As in [cold-1](cold-1-an-erased-photo-stays-in-a-bucket.md), a replica names a pack only by parts that it holds, and no replica that is left held these.
Outside the simulation, a photo must stay on one replica until it is old enough to move, and that replica must then be lost.

## Options

| Option | Verdict |
| --- | --- |
| **Put the header's id in the key, as for cold-1** | It mends both. |
| Move an attachment only once a quorum holds it | It is the rule of [cold-2](cold-2-one-replica-deletes-a-shared-pack.md), and costs one request to each peer for each attachment. It would mend only this one, and is not built. |

`ColdStoriesTest.anErasureFindsThePacksThatOnlyALostNodeKnewOf` failed before. It replaces a script that ran that seed.
