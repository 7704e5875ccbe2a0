# A grant whose notice the courier left out

## The problem

A grantee learns of a space from a notice in its inbox, so the notice must be acked first. A device keeps that order.
For a file, the courier kept it, and the courier is not trusted: each frame is signed alone, so it can drop one. The
threat model listed this as something that a courier can do. With the notice's frame cut from a file, the grant was acked
and the grantee was "up to date" without the space.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| The courier's code refuses such a file | It binds only honest couriers. |
| The device counts a grant's receipts only with its notices' | The grant is still on the cluster, and every member lists the grantee. If the tablet then sinks, nobody ever sends the notice. |
| Each waybill signs the one before it | A new format, so files already written stay open to it. And a notice that was sent is not yet acked. |
| The gateway remembers the notices acked on that connection | A courier that reconnects skips what it has delivered, and a file of a whole space has old grants without their notices. Both would be refused. |
| **The gateway makes the notices** | |

A notice is unsigned, and follows from its grant. So when a courier's Put has a grant, the gateway holds it and the frames
behind it, uploads the notices through the same session, and counts their receipts as a device would. It works for old
files and old couriers. The price is that an honest courier's notices go to the replicas twice, at 97 bytes each, and two
signature checks a notice at the gateway. We have not timed that.
