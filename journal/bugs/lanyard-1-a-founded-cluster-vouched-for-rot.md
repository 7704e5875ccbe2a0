# lanyard-1: a founded cluster vouched for what had rotted on the mirror

Status: fixed.

A chunk or bundle rotted on a stopped mirror. The founded cluster confirmed it, so the tablet with the last sound copy said "saved", and freed it.

**Cause.** Founding copied the index's rows and skipped the body, trusting the node to find that out. But a node answers from its index, and reads a body only for a reader or its scrub.

**Fix.** A new store has either the body or a mark of damage. Founding reads again each space in which it skipped a body, by the store's own reads, which set the marks. Devices then upload what is marked, as after any rot.
Scrubbing the whole mirror first would have done too, but checks every signature and changes the only copy.

**Test.** `DamagedMirrorTest`.
