# Giving room back destroyed sound copies while reads failed

Status: fixed.

The tester of the operator's tools made a node's reads fail while it gave room back. By that report, 24 reads failed, the node replaced its segments with files that
lacked those bodies, and it logged and counted nothing. When the other acker lost its disk, an acked edit was gone.

The tester of server disks had listed the same code as a lead, and I had fixed it by the time this report came: see
[what one failed call could lose](one-failed-call-on-a-nodes-disk.md). `Packer` gives up a rewrite at the first body that it cannot read, and `Upkeep` packs no
segment in which it cannot locate every wanted body. The tester's script and its control pass. I did not run the script on the old code.

The report also proposed to mark such a body as damaged. The engine does not know which item a body is, and the copy is kept, so that is left to the next reader or scrub.

Test: `PassingFaultTest`, which fails on the old code.
