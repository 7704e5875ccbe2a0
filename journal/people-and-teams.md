# People and teams

## The problem

A trial of 0.3.0 as a made-up customer (not my own run) found that the product knew only devices. A
leaver's laptop went on reading after the tablet was revoked. A changed roster added a mover's new ships
and left the old ones. Head office was not in a new ship, and its warehouse still said "up to date".

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a team get a right? | An administrator expands it into ordinary grants and removals. | Group keys. Every rule about removals, late work and revocation would need a second form, and servers would see the teams. |
| Where do people live? | In sealed notes of the directory, read into memory. | In the directory's entries for devices. Those only ever gain, and a team must lose members. Local rows would spare memory, but need rules of their own for salvage and for a revoked author. |
| Two administrators disagree | Each fact is a multi-value register over the records' graph, and the least value holds. | Version counters. A thief who writes the largest number would win for ever. |
| How does a reader learn whose a device is? | The same kind of note, in the space. | The name in the grant. Members from before the first roster would need a second grant, which bears on open demotions. |
| A device changes hands | It is refused. | Allowing it would put the new person's name on the old one's edits. |
| A device drops off the roster | It loses its roles and stays its person's. | If it were forgotten, revoking that person later would miss it. |
| Confirming | A hash of the steps that were shown. | A plain "yes" would also confirm whatever a sync had changed in between. |
| The command | New verbs under `people`. | New columns for `roster`. It passes over unknown columns, so an old file with a "Team" column would have begun to remove people. |

Default members need no mechanism of their own: they are a role in the space `*`.

## What it costs

The goal was 500 movers in under a minute, among 40,000 people and 7,000 spaces. The first version
met it, so nothing was tuned; [timings.md](measurements/timings.md#head-office) has the figures. A plan reads every
space's members, and does not trust the last roster, so it also finds grants that were made by hand. In that firm a person
has one ship, and a ship has 17 to 27 devices. A removal wraps a new key to each, so larger crews cost more in proportion.

One default was wrong. The commands first took the 10 s for their sync that `space remove` has. An
idle `sync` command of 7,000 spaces took 15 s on the busy machine, so they now have 120 s.

Revoking a person takes 7 s for each device there. By the code, each revocation examines every space again.
