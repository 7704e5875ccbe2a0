# A hostile member can exhaust others

Status: open. I argued two fixes for its junk notices, and built neither. I did not look into its records or list entries.

This is in the project's own record, and a script shows it: a reader sends a shipmate's inbox 5,000 notices of grants that do not exist. Each later sync of the shipmate moves 0.9 MB, since it asks about every space that they name.

| Option | Verdict |
| --- | --- |
| The device forgets a notice that a quorum has no grant for | A notice is acked *before* its grant, which may come weeks later. The device would then be up to date without that space. |
| Replicas take a notice only with proof of its grant, or only so many from one sender | Earlier releases send bare notices, and their work must get in. A shipmate that honestly carries an administrator's many grants looks like the pest, and a refused notice blocks its grant. |

Revoking the pest stops more from coming, but those that are there stay.
