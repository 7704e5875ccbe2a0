# The organization's format level

## The problem

Up to 0.5.0, each release wrote its own kinds at once, and the first upgraded member of a space stopped all the others there, even if it only read.
Head office is in every space, and tablets are away for three weeks. Upgraded first, it failed every tablet's sync. Upgraded last, it missed
upgraded crews' work for weeks. That is from a study that the project was given, not our own. `release/mixed-fleet` had demanded just that behaviour, so no test called it a fault.

## Where the level lives

It must reach a tablet that is in no directory, by cluster, shipmate and file. It must outlast a restore, and a revoked administrator must not be able to set it.
And 0.5.0, on tablets and nodes, must carry it without knowing it. The options were weighed by reading the code. Only the last was built.

| Option | Verdict |
| --- | --- |
| A note in the directory | Only administrators hold the directory. |
| A record in each space | An administrator may not follow every space, and a space's admin could raise it. Nothing would hold for a device's own state, or across spaces. |
| A list of its own | It needs its own frames, gossip, ack, lateness and restore, which the revocation list has. 0.5.0 would carry none of it. |
| A fourth kind of entry in the revocation list | 0.5.0 fails to parse the list. A tablet at sea would hear of no later revocation, and a node could not take the list. |
| **A Vouch for a reserved subject** | 0.5.0 stores it, marks it late or not, and passes it on. The subject is plain text and a number, so no hash equals it. |

The price is one more thing that poses as another, and that the list is no longer empty. An organization that has never revoked anyone pays, at the raise, what its first
revocation would cost: one new key in each space that is written to. 0.5.0 would rotate there anyway, so we made no exception.

## A new organization

The first idea was a raise signed at the founding, for one mechanism. Every new organization would then have had a list that is not empty, with those rotations, and an unsaved entry
that holds up early uploads. The second was a field in `org.json`. But exports and issued reports embed the organization and are compared with that file, and customers who verify
reports are in nobody's fleet. So the founding level is in the invite and the recovery file, which are the two ways in. 0.5.0 shows an unexpected `format` word for word, so that field says to upgrade.

An invite does not carry a raise. A device has no space until a sync or a file brings one, and each brings the list first.

## The cases

| Case | Rule |
| --- | --- |
| Two raises at once | The highest counts, so they commute. |
| The issuer is revoked afterwards | The raise stays. Other vouches go with their issuer, but that would lower the level under work that is already written. |
| The issuer was revoked before | The cluster marks it late, and it is void. A shipmate who had believed it goes back to the lower level: the one way in which a level falls. Counting it would let a thief stop the fleet. Believing only acked raises would keep a crew at sea from hearing of one. |
| A restore loses it | Any device brings it back. If the issuer's revocation gets there first, the cluster calls it late, so an administrator who had it as saved signs it again, as for a revocation. If no administrator had it, the tablets that did stay ahead, and the administrator's own raise ends that. |
| A salvage loses its row | The device writes at the lower level until the next sync, which is safe. An unsaved raise has a second copy. A lost founding level comes back with a new invite. |
| An erasure | It touches spaces, and never the list. |
| Spaces of 0.4.0 and before | They get the Upgrade record that 0.5.0 would give them, which 0.5.0 can store. |

## Telling a tablet that is behind

0.5.0 says to upgrade only when it meets a kind that it does not know. Left to chance, it would be "up to date" until some feature was first used, and each feature would have to
be a new kind of item. So a raise puts a Level record in every space. It is written only once the raise is acked, so that a void raise stops nobody.

## Nodes

A node on 0.5.0 would refuse that record, so the raise is refused while there is one. Asking a gateway would not do: one on 0.5.0 cannot answer for the others, and takes the raise like any vouch.
The device dials every node with the request for the map that needs no hello, and the reply now has the node's newest level. Nothing stops an operator from starting 0.5.0 afterwards.

## Tests

`FormatLevelStoriesTest` has the stories, and seeded runs of raises, edits, shipmates, files, restores and a revocation.

**A wrong guess:** that a raise could be late by just the rule of other entries. A device takes an entry as late, whatever the cluster says, if it had seen a whole list in which the issuer
was already out. That keeps a host from smuggling in a thief's revocations. But after a restore it left a device at 0.5 beside others at 0.6, and an administrator at 0.6 had nothing to raise.
7 of 400 seeds ended at two levels. Now the cluster's word is enough for a raise. A host who helps a thief can thus stop old tablets, which it could do alone.

`release/mixed-fleet` has the real 0.5.0. It took 208 s on four cores of a busy machine, and replaces four runs.

## A space follows the organization

A tester raised the level, made a change that 0.5.0 misreads, and handed it over by file before any sync had given that space its record (garboard-5). 0.5.0 took it, and dated it 1970.
So a device writes at the lower of the organization's level and the space's own.
