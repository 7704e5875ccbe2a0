# What read leases cost

**Problem.** P4 says that a sync which completes after an ack includes that change. Without leases an
ack can fall between a replica's answer and the reader's completion. Leases close that window by
making the ack wait. Is the window real, and what does closing it cost?

**Experiment.** `simulation/run leases`, and the same with
`--patch simulation/planted/no-lease.patch`, at commit 916f263. Six devices share one space on three
healthy replicas. Each makes one edit, syncs over a new connection, and waits a random gap. Each row
is 2,000 syncs. Times are simulated milliseconds from the start of the sync, so they include three
round trips of handshake and no CPU time. Frames take up to a quarter longer than the nominal trip.

| Round trip | Mean gap | Ack with leases: mean, p99 | Without | Sync with leases: mean, p99 | Without | Stale syncs without |
| --- | --- | --- | --- | --- | --- | --- |
| 20 ms | 30 s | 103, 117 | 103, 117 | 132, 155 | 131, 154 | 0 |
| 20 ms | 1 s | 104, 125 | 103, 117 | 133, 158 | 131, 153 | 2 |
| 20 ms | 0.1 s | 108, 133 | 103, 116 | 137, 167 | 132, 156 | 20 |
| 150 ms | 30 s | 700, 814 | 697, 750 | 877, 984 | 874, 932 | 1 |
| 150 ms | 3 s | 713, 868 | 697, 751 | 890, 1,051 | 874, 934 | 1 |
| 150 ms, a tenth of releases lost | 3 s | 774, 1,565 | 696, 748 | 951, 1,743 | 874, 929 | 0 |
| 600 ms | 30 s | 2,851, 3,457 | 2,816, 3,205 | 3,543, 4,166 | 3,509, 3,902 | 0 |

With leases no sync was stale.

**Reading it.**

- The window is real with no fault at all: up to 1 sync in 100 in a busy space. In the full
  simulation, with its uneven links and sleeping devices, the patch fails on the first few seeds.
- While releases arrive, leases add at most 5% to the mean ack, and less than one round trip at p99.
  A writer waits only if it lands inside someone's last round.
- A lost release is what hurts. The writer then waits out the whole lease, 250 ms plus four of the
  *reader's* round trips, and p99 doubles. One reader on a bad link slows its shipmates.

**What the patch leaves in.** It stops receipts from waiting, but keeps the shape of a sync: a round
that uploads cannot be the last, because a reader must not wait for receipts while it holds a lease.
That last round is the gap between the ack and sync columns: 29, 177 and 692 ms on the three links,
or about a fifth of a sync this small. A protocol that promised only "acks before the sync began"
could save up to that much. It was not built, since P4 is fixed.

Nor does the table show the 4 s that a restarted replica waits for its predecessor's leases. Syncs
feel that only when a second replica of the partition is also away.

**Choice.** Keep them. The waiting is cheap, and the extra round is the price of P4 as written.
