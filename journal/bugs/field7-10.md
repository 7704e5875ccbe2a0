# field7-10: some default routes are not tuned

Status: fixed.

**Found** by a tester, with `field7-10-some-default-routes-are-not-tuned.py`. `ip` refused its own output for two IPv6 routers, a route that expires, a next-hop object, `rto_min` and `congctl lock`.

**Cause.** What `ip route show` prints is not what `ip route change` reads.

**Fix.** The script translates those, and skips routes that carry no traffic. `ip -json` would need a JSON parser on every host.

**Test.** `TuneNetworkTest.otherKindsOfRouteAreWidenedAndKeepWhatTheyHad`.

**Cost.** None.
