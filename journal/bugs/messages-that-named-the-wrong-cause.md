# Messages that named the wrong cause

Status: fixed. Found by studies that the project was given.

| Bug | Said | Cause | Now |
| --- | --- | --- | --- |
| field-6 | "Unable to parse TLS packet header", for a port's login page in plain HTTP | Only a wrong certificate gave the hint. | The dialler looks at the type of the first record, since each engine words its failure differently. |
| android 3 | "The other side closed the link", for a wrong certificate | Android 10's engine seems to drop the trust manager's exception. | The dialler asks the trust manager whether it refused. |
| field-7 | "Follow fewer spaces", to a tablet in one space with fsyncs of 5 s | One message served every round that outlasts the lease. | That advice needs 1,000 spaces. With fewer it names the disk, the processor and the link, and does not tell them apart. |

**android 3 was not reproduced, so its cause is inferred and its fix is untried on Android.** The study saw it in `DiallingTest` on ART 10. I expected Conscrypt 2.2.1 on the JVM to show it too, and it did not.
