# A sync file with its revocations cut out was accepted

Status: fixed.

The tester of access copied a file without its revocations, and gave it a new checksum. A shipmate took the work, and had not heard.

**Cause.** The pass was a signature of a constant, and the waybills covered only the work.

**Fix.** Both now cover the hash of the list. A further signature beside the old ones would have kept old nodes happy, but whoever cuts the list
can cut that too, and pass the file off as an old one. Signing it in the pass alone fails likewise, since any earlier file of
that device has an old pass to put in its place.

**What remains.** Files that 0.2.0 wrote are still read, and can be cut. A courier can still leave the list out on its way to the cluster, as it can any frame.

**Cost and test.** As for [the size of the list](access-5-file-drops-a-revocation.md).
