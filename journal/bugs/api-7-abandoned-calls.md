# api-7: after 256 abandoned calls the API dropped every connection

Status: fixed.

The tester of the local API found it, and its cause. If `HttpExchange.close` cannot flush an answer or drain a request, Java 17's
server closes the socket but goes on counting it. It forgets a connection only if the handler throws.

The handler now flushes the answer and closes both streams itself, so that a failure is thrown. The answer to a `HEAD` closes the
exchange from within, so its request is drained first.

Test: `EveryCallTest.uploadsThatAreRefusedAndAbandonedLeaveNoConnectionBehind`. I saw it fail without the fix.
