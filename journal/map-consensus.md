# Deciding the map: Ratis groups that live for one sitting

## The problem

Moves are safe only if each version of the map has one content. The design gives that job to Ratis,
and adds that a voter whose disk may be empty or old rejoins under a new identity. Three things pull
against each other:

- A process cannot tell a good disk from an old copy, so *every* start is such a case.
- A new identity joins a Raft group by the vote of a majority. After a power cut there is none.
- The port sync's benchmark counts all server CPU from a cold start, and no map changes in it.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| One lasting group that trusts its disks | A and B commit, B is rolled back, and B and C commit something else. |
| One lasting group, and a new identity at each start | It never comes back from a power cut, unless something outside Raft founds it again. |
| Either, with replicas refusing a second placement for an epoch | It keeps acks safe, but not node numbers, keys or losses. Three replicas can adopt three placements, and then something must settle that too. |
| Paxos alone, with no Ratis | The smallest, since founding a group is already its first phase. We would then own election, replication and the log as well. |
| A new group for each sitting, founded from the last one's logs | Chosen. |

Something had to found groups safely in any case. Once it exists, running it for every sitting makes the
power cut the ordinary path and not a rare one, and Ratis need not run in between.

## The rules

`Voter` has them. A starting voter *returns*: more than half the voters' number of others record its
turn, leave any sitting with its predecessor, and hand over their logs' last state. That is the
replicas' restart rule again. Voters that have returned can *convene*, which is Paxos's first phase
with a Raft group as the second. Absent voters get empty seats in the group, so Raft's majority is one
of all the voters. Each entry is a whole charter, so there are no snapshots, and a change of voters
simply ends the sitting. Ratis's own reconfiguration is not used.

Ratis gets a transport of our own over `Link`, so there is no second port, certificate or network stack.

## What it costs

docs/operations/membership.md has the table. A voter's start costs 0.15 s more CPU than another node's, all after it
listens, and loads 119 more classes, none of them Ratis's. A first sitting costs 1.5 s, and keeping it
open 3% of a core. From those figures, an always-on group of three would add 6 to 7 s to a 30 s storm
whose whole budget is 10 s. That is a projection.

The price is that a lone order such as `cluster set` takes 2 to 3 s, and that with three voters, one dead and another
restarted, the map cannot change until the operator declares a loss. The partitions that those two share
wait for the same word.

## How it was checked

`VoterTest` runs the voters on a lossy network with one-way cuts, restarts of all, wiped and rolled-back
disks, old processes that outlive their successors, and changes of voters. One term of a model Raft
stands in for Ratis. `chaos --moves` runs the real one. Each rule was then broken in turn:

| Broken rule | Seeds of 2,000 in which a version was decided twice |
| --- | --: |
| A returning voter takes over the others' logs | 52 |
| It hears from a majority of *others*, not a majority that includes itself | 10 |
| A voter leaves a sitting once a member has a successor | 99 |
| Raft's majority counts absent voters | 82 |
| Only voters that have returned may sit | 30 |
| None, over 100,000 seeds | 0 |

## What went wrong

- **A fork at seed 249, in the first run.** The test let a second disk be lost once the first node's
  successor had returned, while the old process still ran. That process can take a higher turn and vote,
  and its successor's disk then lacks the vote: two lost disks at once. Counting a node as damaged until
  its old process has ended removed the forks. So this was answered with a stated assumption and not with
  code. On the data path an old process exits as soon as it hears of its successor.
- **No progress at seed 21,791.** Of five voters, one had given a turn's number to a process that died,
  and the other three gave it to the successor. That one refused every sitting with the node, and as it
  retried soonest it was always the one to convene. A voter now takes a new turn when it sees its number
  on another process.
- **`cluster lost` refused a node that had just died**, twice in `chaos --moves --faults 100 --nodes 6
  --seed 3`. The leader's last survey still had its answer. It now waits for a newer one.
- **The status said that partitions waited** for a moment in each batch of moves, since it counted only
  votes in the newest epoch. Only the controller is that strict now.

Moves are slow under constant faults, since one is called off whenever a node that it needs is silent for
3 s. In `chaos --moves`, emptying a dead node took up to three and a half minutes, against 10 to 30 s on a
calm cluster. Waiting instead would stall that partition's writes, so it was left.

## Replacing a dead node

The first idea was to declare it lost after the set time. But a move needs only the two replicas that
stay, so draining it does the same repair, gives nothing up, and can be undone: a rack that returns after
an hour needs no new identities. Only an operator can say "lost".

Fifteen minutes, and the limit on how many nodes are drained at once, are judgements and were not measured.

## On separate machines

At a4e132c, a cluster of one-core machines in three zones went from 6 nodes to 12 to 9 under
`blindrelay chaos load --seconds 330 --seed 21`, with `--replace-after 30`. A voter's machine was destroyed
while partitions were moving to the new nodes. Within a minute it had been replaced, with no command.
Removing it and two live nodes then took under 30 s, and left 22 partitions on each of the nine.
`chaos check` found no violation in 19,807 changes and 11,012 syncs. The stores were small.

## A node's CPU

CPU time of a node's whole process, as the median of three runs of `cluster up --nodes 4` with no
devices, from `/proc/PID/stat`. The machine was a 32-core AMD EPYC VM that other work kept busy.

| | A voter | Another node |
| --- | --: | --: |
| Start, to 3 s after serving | 2.61 s | 2.46 s |
| 30 s idle | 0.12 s | 0.10 s |
| A process's first sitting, for one `cluster set` | 1.50 s | 0.26 s |
| 10 s more of that sitting, which ends after 20 s with no decision | 0.30 s | 0.07 s |
