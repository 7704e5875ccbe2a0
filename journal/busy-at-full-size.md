# The busy storm at full size

## The question

The last run of `port-busy.json` on separate machines finished about 150 devices a second, and a node used only half of its machine.
Loopback has no tunnels, and one machine cannot hold both 48 server cores and enough cores for 20,000 real clients.
So only separate machines can answer this: with rounds, late sealing, copied replies and the native verifier, what is the p99, and where does a server's whole machine spend its time at the peak?

The workload fixes 12 servers of 4 cores. The devices need about 290 × 0.75 = 220 cores at the peak, and waited 2.9 s for one when they had 320 in machines of 4. So they get 60 machines of 8.
