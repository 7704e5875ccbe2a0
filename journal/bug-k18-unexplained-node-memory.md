# K18: node memory that no page accounts for

Status: open. It did not show at a small scale, so there is no script.

The tester of open bugs ran three nodes with `-Xmx256m` and native memory tracking. While one device uploaded 40,000 bundles and 240 photos, a node's resident size went from 200 to 267 MB. With 200 devices arriving
in 10 s at starved nodes, it reached 339 MB. It stayed within 10 MB of what the JVM had committed. The full-size surge, in which 0.9 to 2.3 GB were seen, was not run.
