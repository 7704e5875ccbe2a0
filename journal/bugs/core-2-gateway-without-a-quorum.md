# core-2: a sync stayed on a gateway that could form no quorum

Status: fixed.

## How it showed

The tester of the core under load found it; the steps are theirs. Node 0 could not reach node 1, and could not ack, being rebooted or full.
Nodes 1 and 2 were sound. A sync that dialled node 0 tried there until its timeout. In our run of their script, the first sync did.

## The cause

A device left its gateway only if the unreachable replicas alone ruled out a quorum. One unreachable and one refusing did not count.
The refusals came at once, so the link never looked stalled either.

## The fix

After two rounds on one link in which a space had no quorum and the gateway named one of its replicas as unreachable, the device takes the next gateway.

The tester proposed to leave at the first such round. With one node really dead, every passing refusal would then cost a new link. We also leave
only after a whole pass, and after the usual pause. Leaving after the bulk upload would never let a final refusal, such as a quota's, end the sync.

## What it cost

When one replica is dead and another refuses, no gateway is better, and a device now makes a new link for every two rounds until one is back.

## Tests

`PartlyCutStoriesTest.oneThatCannotAckAndCannotReachOneOfTheOthers`. Without the fix it fails with the tester's message.
