# core-4: the uploads of devices in line ran gateways out of memory

Status: fixed.

## How it showed

The tester of the core under load found it; the steps are theirs. 900 tablets each brought a photo of 2 MB to three nodes with heaps of 512 MB,
and 100 Mbit/s between them. When we ran their script, two nodes exited with `OutOfMemoryError` after 10 s. With heaps of 2 GB, the tester saw
no crash but 165 lost links between nodes.

## The cause

A device sends fresh work without asking, up to 2 MiB. The gateway read all of it while the device stood in line. And 64 admitted devices could
put 128 MiB in the queue of a link to another node, which closes at 64.

## The fix

It builds on the byte counts of [record-3](record-3-slow-downloads-kill-gateways.md).

- A gateway reads only 32 KiB from a device that is in line, idle, or waiting for room (`ReadAhead`). TCP keeps the rest on the device, so it works for
  devices of every version. The time does not count as the device's silence.
- An upload goes on only while a quorum of its replicas each have less than 8 MiB of this gateway's uploads to answer. The slowest is
  not waited for. At 32 MiB it is sent no more, and catches up from its peers.
- If the requests that wait still pass the budget, a device that holds more than 32 KiB is told to come back.
- A shard's queue of bulk requests shrinks with the heap. Eight of them at 64 MiB were a whole heap of 512 MB.

Pausing alone would have failed in three ways, which we saw while designing it:

- The limit must be set on the network's thread, with the `Hello`. By the time the gateway's loop sees a first frame, a megabyte may have been read.
- A link made a frame's whole buffer on reading its header, 512 KiB for each device in line. A link that may stop now grows the buffer as it reads.
- A device takes a place only once its request has gone on. With the requests unread, the whole line would have been admitted at once. So one that is admitted with
  more to read keeps a place until that frame has arrived, or for 1 s.

## What it cost

- The first upload of over 32 KiB on a link waits for one turn of the gateway's loop before the rest is read.
- A gateway has at most about 8 MiB of uploads unanswered at a quorum, which limits it to that much for each round trip with its fsync.
- A node that falls 32 MiB behind is named as unreachable though it lives, and has those items seconds later than the others.
- With a heap under 2 GB, a shard refuses bulk requests sooner.

## Tests

`SizeLimitsTest.aGatewayReadsLittleFromThoseInItsLine` and `uploadsWaitOnTheirDevicesForSlowLinksBetweenNodes`. `LinkTest` checks the limit on real sockets.
