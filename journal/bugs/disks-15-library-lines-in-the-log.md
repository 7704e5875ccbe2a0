# A voter's failed fsync flooded its log with lines that were not JSON

Status: fixed.

The tester of server disks made one voter's fsyncs fail during orders, and counted 19 to 1,307 raw lines of Ratis's stack traces, outside the rate limit.

Only the level of Ratis's logger had been set, and `java.util.logging` kept its console handler. A node now replaces the root logger's handlers with one that writes to `Log`,
so every library's warnings are JSON lines within the allowance for warnings. Their lesser messages are dropped.

Test: `LogTest.whatALibraryLogsIsOneLineToo` checks the handler. Only the tester's script checks that a real node installs it.
