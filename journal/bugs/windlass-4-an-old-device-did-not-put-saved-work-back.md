# windlass-4: after a restore, an old device did not put saved work back

**Found** by the outside tester of upgrades, who also gave the cause. A tablet with 0.4.0 called a report saved that the restored cluster lacked, and a lost removal let a leaver read new work.

**Cause.** `SpaceDownload.accountForAll` looked for unlisted items only if it had taken all that was listed. The Upgrade record, or any item that no replica can supply, prevents that for good.

**Fix.** A device now looks once its quorum has been read to the end, gaps or not, and says so in its reads.
0.4.0 cannot change, but its `Rescue` runs whatever a read brought, on an unsigned hint that a replica has more damage than it names. `LossPrompt` gives old devices that hint.
They are still served the Upgrade record, and so still stop.

**Dropped.** Hiding the record, or adding it later, lets an old device be up to date under other rules, and does nothing for a backup that has the record.
The hint from every replica has the device offer its whole space in each sync.

**Cost.** Two bytes a read. After a restore or a lost node, an old device offers all the ids of an upgraded space if its usual replica is away or it does not follow the space, and goes on doing so until it is upgraded.

**Test.** Three stories in `NewerFormatStoriesTest` failed before. They check today's device and the hint; the tester's script checked the real 0.4.0.

Seed 200000024 of the simulation then showed a fault of its checker: a photo's last part came from a shipmate after a sync's moment of completion, and the sync was expected to have saved it. `Witness` now goes by that moment, as it did for late syncs.
