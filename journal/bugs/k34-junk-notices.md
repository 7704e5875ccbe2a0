# A hostile member can exhaust others

Status: open. Two fixes for its junk notices were argued, and later built. Both failed. I did not look into its records or list entries.

This is in the project's own record, and a script shows it: a reader sends a shipmate's inbox 5,000 notices of grants that do not exist. Each later sync of the shipmate moves 0.9 MB, since it asks about every space that they name.

| Option | Verdict |
| --- | --- |
| The device forgets a notice that a quorum has no grant for | A notice is acked *before* its grant, which may come weeks later. The device would then be up to date without that space. |
| Replicas take a notice only with proof of its grant, or only so many from one sender | Earlier releases send bare notices, and their work must get in. A shipmate that honestly carries an administrator's many grants looks like the pest, and a refused notice blocks its grant. |

Revoking the pest stops more from coming, but those that are there stay.

## Two attempts

A later fixer built both, and threw them away.

| Attempt | The script | What it broke |
| --- | --- | --- |
| The device sets a notice aside for good once a quorum has turned it away from a space of which it holds nothing | Still fails. The second sync fell from 940 kB to 7 kB, but the first must read the notices, and moved 1.9 MB. | P4. The notice is acked, the device syncs, and the grant comes later: the simulation's checker found it up to date without the space. `GrantStoriesTest.aNoticeThatLookedLikeJunkStillLeadsToItsSpaceWhenTheGrantComes` now guards that. |
| A replica takes only so many notices from one uploader for one inbox | Holds with a limit of 512: 190 kB, then 101 kB | Honest work. With a limit of 20, a shipmate that carried 30 spaces from their administrator could not finish its sync, and no grant of its got in. Notices go first, so any limit does this to some fleet. |

Two narrower rules gain nothing. A notice can be shown to be void only once the item that it names is here, and the device already passes over those. And a notice names no sender, so none can be dropped with a revoked one.
Replicas could record the uploader, but a revoked device may have carried the only notice of a real grant, which is acked by now.

What is left is a new protocol, in which a space's replicas wake the grantee's inbox before they ack a grant. A device could then set notices aside, once no node of an earlier release is left.
Or, past a limit, a notice could come with its space's founding record, which only an administrator can sign. That would bound the spaces asked about, but not the inbox, and would stop carriers of earlier releases. Neither is built.

A third fixer looked at waking the inbox, and built nothing. Every grant's ack would wait for a second partition for each grantee, and the script would still fail, as in the first attempt, since the notices must be read once.
