# vault-7: a broken download counted as a lost object

**Found** by the outside tester of the operator's tools. Replies that were cut half way made all replicas mark a photo as damaged.

**Cause.** The JDK's HTTP client ends a body without an error when its connection closes, and `S3Bucket.get` returned the short bytes.

**Fix.** Fewer bytes than the reply announced are a fault, like a 503. `S3BucketTest.aDownloadThatBreaksOffIsAFault` shows it. It costs nothing.
