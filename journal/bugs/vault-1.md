# vault-1: a leaver erased the only record of its cold photos

**Found** by the outside tester of the operator's tools, who also gave the cause. All three replicas moved to nodes without buckets during an outage of both buckets. The old nodes then erased the partition, and nobody knew any more which pack held which part.

**Cause.** `Leftover` erased if one replica was whole, or if its own copy had no damage. The second half took "they have finished reading" for "they have it".

**Fix.** A replica that lacks something names it in `Handover.lacked`. The leaver erases only when, in one round of offers, two replicas lack nothing that it ever stored. A replica that lacks over 1,024 objects, or runs 0.4.0, names nothing and does not count.
Demanding two wholly sound replicas would be simpler, but one object that nobody has would then block every drain. Holding the move open, as the tester suggested, would keep a joint epoch for the whole outage.

**Test.** `MoveStoriesTest.leaversKeepWhatIsColdUntilTheirSuccessorsHaveTheBytes` failed before.

**Cost.** One new field between nodes. A drain waits, and its disk stays full, until two replicas have the bytes.
