# Four fleets on 48 servers

## The question

Does capacity grow with servers? `wide.json` gave 1,200 servers the same fleet as 12, so they were nearly idle, and a device cost three times the CPU.
`armada.json` has four times the fleet on four times the servers, so each server is as busy as in `port-surge.json`. One machine cannot hold its 192 server cores and 80,000 real clients.

`rehearsals/armada-quarter.json` is the yardstick: a quarter of it on 12 servers. Its first run is also a rehearsal of the layout, in which most of the 1,000 machines have one core and a few ships.
It logs the nodes' collections and the kernels' unwritten pages, to explain [the stall at second 24](surge-at-full-size.md#as-written).
