# libraries-1: after a Wi-Fi outage, nearby sync found nobody

Status: fixed.

Found by the tester of libraries, who also gave the cause: a failed send starts JmDNS's recovery, which must send a goodbye first.
That fails too, and the instance stays in "canceling" for good. The script showed it in one of my two runs before the fix.

**Fix.** `Membership` replaces the instance once the network is up, if a send failed or the interface was seen down, and announces again.

**What failed.** My first version watched the library's state and closed the stuck instance. Shipmates were found again, but the test
never ended: `close()` does nothing in that state, and a timer thread that is no daemon kept the JVM alive. The old code had that hang too. Overriding
`recover()` to only raise a flag keeps the library out of that state.

Cost: a thread that looks at the interface once a second. An address that changes still needs a restart, since the user names it.

Test: `NearbyTest.shipmatesAreFoundAgainWhenTheNetworkComesBack`, on a veth pair in a network namespace. I saw it fail without the fix.
