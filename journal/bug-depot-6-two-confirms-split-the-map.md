# depot-6: two confirmations at one time can give two maps the same version

Status: open. No fix was tried in code, for lack of time.

**Found by** the tester of the operator's tools, whose observations these are. It is a regression: generations brought it.

**How it showed.** `backup confirm` is run on two hosts within 6.4 s, though the manual asks for one. One host starts late, after the others have decided an order.
All partitions then wait for ever, and `cluster status` says that nothing needs doing.

**Cause.** Generations that begin in the same step of the clock differ only by the nodes' numbers. Here they are 1 apart, so one decision in the lower
gives it the version of the higher. Nodes compare versions alone, and neither takes the other's map.

**Weighed.** More room between the two only takes more decisions to close, and versions have 36 bits. Nodes would have to tell each other their generations
as well, and begin another when they meet a different one that is not behind. That changes the protocol.

**Until then.** Confirm on one host only. By the code, one more `backup confirm --operator-key` begins a generation above both; I did not try that.

**Script.** `known-bugs/depot/depot-6-two-confirms-split-the-map.py`
