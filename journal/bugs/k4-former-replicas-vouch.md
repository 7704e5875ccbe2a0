# Former replicas that came back with old disks said "up to date"

Status: fixed for [copies of files](ledger7-11.md), and a limit for snapshots of whole disks. There is [no fix](#why-no-fix-exists) for old disks that the cluster cannot reach, if their [notaries](../notaries.md) went back with them. The rule about a day of idleness is gone, so their age no longer matters.

The project's own record had it ([forgotten moves](../forgotten-moves.md)), and the tester of known bugs wrote the script. The three founders are replaced, and later started again from copies of their folders, beside the running cluster. A
tablet with the old map was "up to date" without an acked edit, and its own edit was "saved" by the three. The script showed it again for me.

## Cause

A node asks one outside its partitions for the map. The founders' old map names no such node, and the cluster never called on a node that had left.

## Fix

It does now. `Farewells` gives each departed node two live ones, which call at its address every 2 s and, if its old certificate answers, introduce themselves with the whole map. That is the way in which a new node
already introduces itself, so nothing is new on the wire. A restarted replica waits 4 s for old leases, so the call nearly always comes before its vote. The node then exits, as any that has left.

## A second fix: empty disks

A node with an empty store voted at once, and vouched for restored ones. Three that had lost their disks told a tablet "up to date" of nothing.

- A node's folder now has a file, `started`, from when it first had a store. If that is there and the store is not, the node is treated as restored: it votes only once another node
  vouches for it, or after `backup confirm`.
- A fresh copy of a node's keys has no such file, and cannot be told from a node of a new cluster. It is a *novice*: it votes, but vouches for nobody until it has met a node that was not restored.
  So it no longer lets two backups pass for the cluster.

I first let novices vouch only once *all* whom they asked were unrestored. Then a new cluster that lost one disk in its first seconds would have had nobody to vouch, so I dropped that before running it. Two novices then vouched for
each other, so [a later fix](ops-13-unstarted-folders-vouch-for-a-backup.md) took that rule after all.

The cost is one more command after all stores are lost, and up to three calls by each node at its first start. The test is
`RestoredClusterTest.nodesThatLostTheirStoresVouchForNobodyAndWaitForTheOperator`. I saw it fail with the fix taken out.

## A third fix: idle disks

A running node notes the time in its folder every ten minutes. If all three replicas of a partition start from folders whose note is a day old, they [wait for the operator](../two-lost-replicas.md).
A replica that resumes is exempt, since its machine's memory proves its disk. The note is not renewed while the node waits, or a second start would end the wait.
It is the file's text that counts, because copying a folder changes its dates. Folders of 0.3.0 have no note, and do not wait.

The cost is one command after all machines were off for a day. A shorter time would catch more, and stop the fleet after an ordinary power cut.
The test is `RestoredClusterTest.threeNodesThatWereOffForADayWaitForTheOperatorButTwoDoNot`.

## A fourth fix: the machine remembers

The script started the copies on the machines that had seen the founders leave, with the real cluster down. So a witness was there, and nobody asked it.
A node that exits because it has left now notes the map's version beside its mark in memory (`DepartureNote`). A folder with an older map counts as a backup there, and waits to be vouched for or confirmed.
A confirmation's generation is above that version, so the note needs no clearing. One such machine [now stops its peers too](binnacle-1-a-node-that-knows-it-left-votes.md).

I weighed letting any three stores wait that are older than their marks. A disk that is put back after a start without it does not fit its mark either, and must not wait.

The test is `DepartureNoteTest`, which I saw fail without the fix. The script passed, and now reboots the machines too, with which it fails again. The cost is one small file in memory for each node that has left.

## Why no fix exists

Take the three founders' disks and a tablet at one moment T, before any node has left.

- In one world the power fails at T, and the three come back. They must serve with no command, however long it was.
- In another they are copied at T and replaced, an edit is acked, and the copies are started where no later node reaches them.

The three and the tablet have the same bytes in both, and hear the same frames. So they give the same answer, and the first world demands "up to date". Only something that is outside the copies, and that they cannot do without, could differ:

| Option | Why not |
| --- | --- |
| A node that leaves erases its keys | The copy from T has them. The folder that it erases them from already knows that it has left, and exits. |
| Keys that ratchet forward, and tablets that refuse earlier ones | This tablet has heard nothing since T. One that has knows the later map, and already refuses them. |
| Endorsements that expire | A timer would vouch for a disk: a cluster that was off for longer stops, and so does a tablet with a wrong clock. That was [ledger-9](ledger-9-a-day-off-stops-a-cluster.md). |
| The machine remembers the leaving on its own disk | The script would pass. A snapshot of the machine, which is how a host puts a node back, would not. |
| A counter in hardware, or a witness outside the cluster | It would work. The host is not trusted and offers neither, and every power cut would wait for the witness. |
| The operator's word after each power cut | It would work, and is what the notaries were built to end. |

None was built. Folders that stay where they last ran do not show it if the nodes left one after another, since the last to leave knows of the others.

## What is left

- Three disks of any age that nobody can reach see the same frames whether the cluster lives or has burnt; that entry has the argument. Only a word from outside could settle it, and asking for one whenever no disk can be proved
  would stop the cluster after every power cut of three nodes.
- Two or three never-started copies of the founders' folders are a new cluster, as far as they can tell, until the next call. A node with over eight departed ones to call takes longer to come round.

## Cost

One attempt to connect each second, for ever, at the address of each node that has left, unless a live node has that address.

## Test

`MoveStoriesTest.foundersThatComeBackKnowingNoOtherNodeAreToldThatTheyHaveLeft`.
