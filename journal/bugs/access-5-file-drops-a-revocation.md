# A sync file silently left out a large revocation

Status: fixed.

The tester of access revoked a founder that had enrolled 1,600 devices, and sent that by file. Writing, delivering and reading all
exited with 0, and nobody had heard.

**Cause.** The list rode in the file's first frame, which has a small limit. Entries that did not fit in 48 KiB were skipped.

**Fix.** The whole list follows in frames of its own, which a gateway now takes from a courier.

**A second fault.** Once a revocation [no longer wrote a note and a removal](access-4-two-authorities.md), the script of another
bug stopped at its set-up: the revoked device was not turned away. Its file now held nothing but the revocation, and the courier had never waited for a reply to
that. It only waited for work, and so hung up at once. It now waits for the ack, and reports a revocation that is not saved. The gateway also took a courier for
somebody other than the entry's issuer, and so would have acked a retry before it had spread.

**Cost.** Every file carries the whole list, and every courier uploads it: about 300 bytes for each revocation. Such a file is of version 2, so older devices and couriers
are told to upgrade, and nodes of 0.2.0 refuse it.

**Test.** `RevocationTest.aFileCarriesARevocationOfAnySizeAndIsOfNoUseWithoutIt`.
