# vault-13: the buckets were reached through the JVM's proxy

**Found** by the outside tester of the operator's tools, with a proxy in `JAVA_TOOL_OPTIONS`.

**Cause.** An empty proxy setting in the SDK leaves the choice to `HttpURLConnection`.

**Fix.** `S3Bucket` opens its connections itself, with `Proxy.NO_PROXY`. `S3BucketTest.theProxyOfTheJvmIsNotUsed` shows it. A host that relied on the proxy needs a direct route.
