# The surge on the new data path

## The question

`port-surge.json` last ran on separate machines with version 0.2, and had a p99 of 3.1 and 7.2 s against a goal of 1 s. One machine cannot hold its 48 server cores, 300 million changes and 20,000 real clients.
What is its p99 on the new data path, and where does a warm node with four cores spend its time? The one-core nodes of `port-dense.json` cannot say, since they never warm up.

The workload fixes 12 servers of 4 cores. The devices need about 620 × 0.27 = 170 cores at the peak, and get 48 machines of 8.
