# index-5: a sync in a sync listener froze the device

**Found** by the tester of the clients and connectors.

**Cause.** The sync waited for the connection's thread, on that thread and with the lock. Only `readTogether` refused a sync.

**Fix.** Any thread that holds the lock or runs a sync listener is refused, which covers edit functions. From reading, closing the device in a listener could wait in the same way for snapshot work, and now does not wait.

**Test.** `TimeoutTest.soIsOneInAListenerOrAnEditFunction`.
