# field-3: stalled uploads shut an https bucket for good

Status: fixed.

**Found** in a study that the project was given, not our own. A bucket stopped reading uploads for 90 s. Once it was sound again it got no request in four minutes. With `http`, photos moved after 33 s.

**Cause.** The SDK's timeout closes the connection, and closing a TLS socket waits for the write that is stuck. So all 16 threads stayed in their writes, and the SDK's timers behind them. `S3BucketTest` had a store that hangs, but only over `http`.

| Option | Verdict |
| --- | --- |
| The SDK's Apache client | Not tried. It is a second HTTP stack in the server's jar, with proxy settings of its own to shut off. |
| Keep each request's plain socket, and close that | The JDK reuses connections, and does not say which one a request has. |
| **A linger of zero** | The JDK then shuts the plain socket's output, if a write holds the lock. |

**Test.** All of `S3BucketTest` runs over both. Before the fix, ten threads were still stuck a minute after a timeout of 2 s.
