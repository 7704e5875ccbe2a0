# chart-10: a mirror that had lost a segment lacked nothing

- **Found by** a tester, with `chart-10-a-mirror-that-lost-a-file-says-it-lacks-nothing.py`.
- **How it showed.** With one segment file deleted, the mirror was current through two audits. Only the founding found 140 objects missing (the tester's figure).
- **Cause.** A file was found gone only when a body in it was read, and only the weekly scrub read any.
- **Fix.** At each start and each audit, the mirror reads the last body that its index names in each segment. If that fails, it reads the spaces with bodies there, which marks what is lost, and repair fetches it as on a node. An audit also reads the mirror's own copy of each sample. `mirror status` fails while the mirror does not run, since nothing has then looked at its files. See [the decision](../what-current-means.md).
- **Test.** `MirrorFilesTest`, and `MirrorCurrencyTest.anAuditReadsItsOwnCopiesToo`.
- **Cost.** One scan of the bodies' addresses at each start and audit. A flipped bit in the middle of a segment still waits for the scrub, unless an audit draws it.
