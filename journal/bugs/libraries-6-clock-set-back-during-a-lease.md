# libraries-6: a clock that was set back hid a sleep during a lease

Status: fixed. No fix for one case on systems other than Linux and Android, where no clock shows the sleep.

The tester of libraries left it as a lead: a sleep during a lease, with the wall clock set back by as much, gave "up to date" without an acked edit
in 2 of 2 of that tester's runs. There is no script, and we did not repeat it on real processes.

A plain JVM's `nanoTime` stops during sleep, so `LeaseClock` adds whatever the wall clock gains. It ignored a jump back, and a sleep
and a setting back between two readings cancel out.

- A lease now ends at any jump of 20 ms or more, either way. The round is repeated. The first idea was to move the loop's own clock
  on by the longest lease, but timeouts share that clock, so leases got a timer of their own.
- A pause between reading the two clocks looked like a jump. Both are now read again after one.
- If the two cancel to within 20 ms, neither clock shows anything. So a lease also reads `/proc/uptime`, which counts sleep. Where there is
  no such file and no platform clock, that one case is left: the JVM has no third clock.

It costs two reads of that file for each round. Two tests in `LeaseClockTest` show it.

A later check took the fix out of a scratch copy: with a lease timer that ignores jumps and the uptime, both tests failed.

If only one of a lease's two reads of that file fails, as when no file can be opened, the lease now ends. It used to pass for no sleep.

The open case is macOS, and `LeaseClockTest` has it as expected to fail. Its kernel has a clock that counts sleep, but Java 17 reaches that only by native code or another process, and we had no Mac to try either on.
Never saying "up to date" there was weighed, and costs far more than a setting back that matches a sleep to 20 ms.

No change to the protocol can stand in for that clock. The sleep may fall after the last reply has reached the machine, however many are asked for. Every reading and every frame is then the same as in a run with no sleep.
