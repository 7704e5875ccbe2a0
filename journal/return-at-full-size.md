# The whole fleet's return, at full size

**The question.** A bound on the syncs under way shortened the return on four servers of one core. One machine cannot hold 40,000 real devices and their 80,000 links.
So we ask 12 servers of four cores, and 60 machines of devices: does `port-return.json` now end, and how long do live edits wait?

## The first run

[It ran](results/port-return-40d5a128.json) with seed 41107, on a trial merge of [the bound and the upkeep put off](crowds.md). It had no false "up to date", loss or missing copy. Its final reads prove nothing where a sync had failed. **Both goals are still missed:** a p99 of 60 s, and about 1.1 s for live edits.

| | [Before](results/port-return-97133ea1.json) | With the bound |
| --- | --: | --: |
| Half of all 38,500 up to date; 90%, s | 91; over 180 | 74; 166 |
| Not up to date by 180 s | 24% | 5% |
| First syncs with backlogs, a second, at best | 139 | 230 |
| Live edits from the tenth second: p50 / p90 / p99, s | 0.48 / 2.1 / 40 | 0.28 / 0.93 / 12 |
| Until a follower has one: p50 / p99, s | 1.8 / 169 | 0.46 / 137 |
| For each device with a backlog: syncs; answers; leases; frames | 41; 356; 145; 1,691 | 13; 134; 57; 939 |
| Its server CPU, ms | 211 | 202 |
| The slowest server votes after, s | 9 | 14 |

The kernel, with the tunnels, took 45% of the servers' busy time, and they were a quarter idle. The hypervisor took 30% of one server. **CPU hardly fell although the answers did,** so answers were not the main cost. What is was not profiled.

## The cliff at second 100

First syncs fell from over 200 a second to none within three seconds, and stayed near that for 30 s. Second syncs stopped too, while servers and devices grew busier and most live edits were still saved within a second. Without it the last would have ended at about 125 s.
The run before had a like fall at second 108. **The report cannot show the cause, and the nodes' logs were not kept.** No deferral ran out then: the first could at second 160. Reading found three things that act on the whole fleet at once.

| Suspect | For and against | Now |
| --- | --- | --- |
| A gateway names a replica as lost, so all its online devices sync within 2 s. Each fetches all that it was not pushed, and none takes a place. | The likeliest. Reads then queue for the byte budget behind 29,000 others, and live edits do not. One server was starved. A story shows the sync, for one device. | A device whose upkeep is put off leaves that to its turn. Any whole sync of such a device stands in line, unless someone is editing on it. |
| When half of the lines have ended, the median says that the crowd has gone, and that all in the other lines should move. | Some second syncs were served at once from second 92, so some lines had ended. It does not explain eight seconds with no sync at all. | A crowd lasts while two lines are long. At most 20 a second for each core may move. |
| Renewals come back 150 s after a device's first sync. | It may be the smaller dip at second 170. | They wait five minutes, and stand in line. |

**The price:** after a replica's death in a crowd, a follower may hear nothing of that replica's spaces, even of its own removal, until its turn or for five minutes. Replicas enforce the removal meanwhile.

## The second run

[It ran](results/port-return-27e4037b.json) with the same seed and all three changes. Every device finished, the checks found no violation, and there was no cliff. **Both goals are still missed.**

| | First run | Second run | Goal |
| --- | --: | --: | --: |
| All 38,500 up to date: p50 / p90 / p99 / last, s | 74 / 166 / over 180 | 62 / 101 / 112 / 141 | p99 60, last 90 |
| First syncs with backlogs, a second, at best | 230 | 264 | |
| Live edits from the tenth second: p50 / p90 / p99, s | 0.28 / 0.93 / 12 | 0.22 / 0.57 / 6.2 | p99 about 1.1 |
| Until a follower has one: p50 / p99, s | 0.46 / 137 | 0.26 / 82 | |
| For each device with a backlog: syncs; answers; leases; frames | 13; 134; 57; 939 | 13; 112; 41; 782 | |
| Its server CPU, ms | 202 | 166 | |
| The slowest server votes after, s | 14 | 16 | |

**This does not prove what caused the cliff.** The three changes went in together, the nodes' logs are again missing, and this time the hypervisor took only 1 to 4% of any server, so no server was starved. The servers were still about a quarter idle. Whether the bound holds them back is the next thing to measure.
