# ledger-23: the digest of unchanged spaces had 128 bits

Status: not in any release.

The tester of the project's own record took it from [a reading of changed checks](../second-reading-of-changed-checks.md). 87dc19eb had since made `Briefs.Digest` the whole hash of 256 bits, before 0.4.0 was released.
The answer's signature covers that and the read's nonce.
