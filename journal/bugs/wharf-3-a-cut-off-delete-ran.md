# wharf-3: a `DELETE` that was cut off still ran

**Found** as what the fix of [signal-6](signal-6-a-cut-request-was-carried-out.md) had left.

**How it showed.** A `DELETE` that ended after its token deleted the report, though the whole request, with its body, would have been refused. `POST /restore` ran too.

**Cause.** The JDK's server takes the end of the stream for the end of the headers, and does not tell a handler which it saw.

**Fix.** The port now goes through the relay that the Unix socket had (`Door`). It notes that a caller has stopped sending before it passes that on. A write with no length is refused on such a connection.
Demanding a length of every write was shorter, but curl sends none with the documented `DELETE`.

**Test.** `GuardTest.norDoesOneThatTakesNoBodyRunWhereverItIsCut` cuts both calls at every byte, on the port and the socket. It failed without the fix.

**Cost.**

- A caller that shuts down its sending side before the answer must give a length with any write.
- The process listens on a second loopback port, behind the same guard. Each connection takes two more threads and files. With 700 idle callers the process had 784 files open, and 16 once they had left.
- On a busy machine, the median of 1,000 small reads was 0.62 to 0.78 ms through the relay, and 0.58 ms around it once warm. A 50 MiB file took about 5 s either way.
- An abandoned event stream frees its place after about 15 s, since the relay finds out one heartbeat before the server.
