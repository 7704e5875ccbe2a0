# depot-1: a second restore, confirmed without the key, locks the tablets out

Status: open. No fix was tried in code, for lack of time.

**Found by** the tester of the operator's tools, whose observations these are. It is a regression: generations brought it.

**How it showed.** A cluster is restored and confirmed with the operator's key. Later it is restored again from the same backups, and confirmed
without the key. Every tablet then refuses the map ("a node that the operator has not endorsed"), though no key was ever rotated. `cluster status` sees nothing wrong.

**Cause.** A signed `backup confirm` endorses every node anew, with the generation as its serial. The second restore goes back to the old serials,
and `ClusterMap.checkVouchesFor` refuses a lower serial even for the same address and keys.

**Weighed.** Accepting the same host at a lower serial is one line, and unsafe: whoever passes maps on could first lower a serial, and then replay the endorsement
of a key that was rotated away. A device would have to keep the highest serial that it has seen for each node apart from its map, since the map's
checksum covers the serials. That is the fix to try.

**Until then.** Run `backup confirm` with `--operator-key`. In the script's control, both restores have the key, and the tablet syncs.

**Script.** `known-bugs/depot/depot-1-second-restore-locks-tablets-out.py`
