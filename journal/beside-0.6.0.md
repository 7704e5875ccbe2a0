# Running beside 0.6.0

By [the rule](one-earlier-release.md), 0.7.0 runs beside 0.6.0 and refuses 0.5.0 at its hello. Only the dialler says hello, so an upgraded device or node may still get answers from a node of 0.5.0. Each thing that was there for 0.5.0 was therefore asked two questions: does 0.6.0 read it, and does its removal fail closed?

| What | Verdict |
| --- | --- |
| `checks_past_gaps`, and the snapshot fields in a question for a space's contents | Deleted. 0.6.0 reads neither, and a node of 0.5.0 only prompts or refuses. |
| A node's `novice` flag | No longer read. No node that is too old vouches for a map. |
| The hints that a mirror or the fleet's list needs newer nodes | Deleted |
| `reads_generation` and `reads_fences` | Kept. Without them a node of 0.5.0 gives a map with no generation, and a device would miss a restore. |
| `takes_notes`, and what keeps 0.5.0 from starting on a store | Kept. They keep an old program out, and not running. |
| `waits_for_pulses`, and an invitation's placeholder team | Kept. 0.6.0 reads them. |

## Level 0.7

It is defined once, and a fix goes behind it only if 0.6.0 would show something else. An administrator's `status` asks for the raise. It does not list the devices that may be behind, since it touches no network; the command that it names does, and changes nothing until confirmed.

## Old data

`0.6.0.zip` and `files-0.6.0.zip` were made by the real 0.6.0. The second now also has a mirror, and a reviewed report with its customer's copy. The tests open the stores, restore the backups, found a cluster from the mirror, and verify and issue the copy again.

`release/mixed-fleet` passed beside 0.6.0 with three lines changed. Two expected what only 0.5.0 lacked, and are now stricter: conflicts must agree with their `merged` marks, and the tablet at sea must be named with its version. The third expected old nodes to keep no statuses.
