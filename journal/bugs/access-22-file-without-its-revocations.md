# A sync file with its revocations cut out was accepted

Status: fixed, but for files that 0.2.0 wrote. Those are still read, though it no longer [runs beside this one](../one-earlier-release.md).

The tester of access copied a file without its revocations, and gave it a new checksum. A shipmate took the work, and had not heard.

**Cause.** The pass was a signature of a constant, and the waybills covered only the work.

**Fix.** Both now cover the hash of the list. A further signature beside the old ones would have kept old nodes happy, but whoever cuts the list
can cut that too, and pass the file off as an old one. Signing it in the pass alone fails likewise, since any earlier file of
that device has an old pass to put in its place.

**The cluster's side.** A courier still delivered such a file, and brought back receipts, though no node had heard of the revocation. A gateway now takes a courier's work only once it has the list that the pass names: as the start of its own,
or from that connection. It checks that it took each page, since a spoilt signature leaves the list's hash as it was. `RevocationTest.aFileCarriesARevocationOfAnySize…` failed before.
A courier that reconnects may have to send the list again. One of 0.3.0 or 0.4.0 is then refused, and told to deliver again.

**What remains.** A file of 0.2.0 with its revocations cut out is, byte for byte, the file of a writer that knows of none. To refuse it, a reader must refuse every such file, each of which may be the only copy of some work. A script showed it, until the bug was closed.

**Cost and test.** As for [the size of the list](access-5-file-drops-a-revocation.md).
