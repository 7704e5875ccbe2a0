# Rosters and spaces when administrators act apart

A tester found that rosters were right for one administrator who is always online (bugs warden-1, -2 and -3). The invariant is `RivalRostersPropertyTest`: three administrators, offline two times in three, apply rosters.
Once all have synced, names resolve alike, the merged roster gives nobody more than one roster did, whoever holds more is named to all, and one run of the last roster settles everything. All of its eight seeds failed on 0.6.0.

## Two spaces of one name

| Option | Why not |
| --- | --- |
| Derive the id from the name | The id is the hash of a signed record with a fresh key. Two founders cannot make the same. |
| Bind the name in the directory | Tablets cannot read the directory. |
| The lowest id has the name | Half the time an empty space takes the name from weeks of work. A founder can also try ids until one is lower. |
| The earlier founding has it | One who was offline may have founded first, and arrive last. |
| Refuse the name until someone chooses | Tablets at sea could save no report under it. |
| **A space yields its name, by a note of its own admin** | |

My first design had the winner claim the name. Then any administrator could draw the edits of a space from which it had been removed. Yielding has the same hole if it is automatic, since filler wins "the most work". So a space yields only to one whose founder is its admin too.
Two who decide at once may each yield to the other, and then the lowest id wins. The spaces are never merged: their keys differ, and so do their documents' ids.

### What counts as work

The first rule took the log's length for work, and decided once. A tester broke both (bugs bailiff-3 and -4).

| Option | Why not |
| --- | --- |
| Count bundles | A week's reports may be one bundle, and two notes two. |
| Count changes | It parses every bundle, in each sync now that twins are weighed again. |
| **Count documents, from the topic index** | They are what a move hides from the name. One long report counts as one note. |
| Never weigh again | The first administrator decides while the work is at sea. |
| Always follow the lead | With both in use the name goes to and fro, and each move hides documents. |
| **Take the name back with over twice as many** | |
| Never yield to a space with other members | A deputy's empty twin, which has no crew, would keep the name on the deputy. |
| **Only an empty space does** | |

Of two equals the one with fewer members has the name, since that shows the next edit to fewer. These options were reasoned, not measured.

## Two rosters

| Option | Why not |
| --- | --- |
| One register for a person's teams, and one for a team's roles | It misses one roster that adds her to a team while the other gives that team a ship. It also changes the format. |
| Intersect whole rosters | Two administrators who each add a newcomer would drop both. |
| **Compare each person's merged roles with those as of each rival note** | |

It needs no new fact, so it judges what 0.6.0 wrote too. It runs only once two notes on roles have been concurrent.
Reading the roster in memory, which an administrator does after each change of it, then takes longer. These are the best of seven on a busy machine, with teams of 20, and a tenth of all people moved by both rivals:

| People | No rivals | With rivals |
| --: | --: | --: |
| 400 | 1.7 ms | 2.8 ms |
| 4,000 | 6.2 ms | 20 ms |
| 40,000 | 43 ms | 273 ms |

**Nothing is removed unasked.** Each administrator's grants have already handed out keys, and an automatic removal would take an inspector off the ship that she is really on, and hold her unsent work. So the *roster* has the lesser right, and her *devices* have both until a roster is applied.
For the same reason no sync adds an administrator to a space that it lacks: that would be an honest admin's grant on the word of a promotion that may be a thief's.

**A wrong guess.** I took it that a roster governs approvers while some unreplaced note names one. Seed 22 refuted that: one roster drops a team's `approver` while a rival adds someone to that team, and appoints her. No fact is left to say why she signs.
So a roster now governs them once any has named one.
Seeds 113 and 178 then showed that "the grant which she cites" is not the same on every device: among grants made apart it is the first to arrive. So a roster appoints unless an appointment holds under each of her grants, and withdraws if one holds under any.
After that, 400 seeds passed.

## Beside 0.6.0

On real nodes, 0.6.0 made twins and a lapsed appointment. One administrator and the nodes were then upgraded. Its sync named the twins and renewed the appointment, and the same roster had no step left.
An administrator on 0.6.0 read its statuses and answered its link, and a tablet on 0.6.0 signed a report that all three showed as signed.
