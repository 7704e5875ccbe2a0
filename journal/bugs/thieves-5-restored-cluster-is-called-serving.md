# thieves-5: a restored cluster that serves nobody is called settled

Status: fixed. `/readyz` is unchanged.

**Found by** the tester of revocation, whose observations these are. It came with the fix of [K8](k8-restore-undoes-a-revocation.md).

**How it showed.** After a restore into empty folders every tablet was refused until an administrator had synced. `cluster wait` said that the cluster was settled,
and `cluster status` saw nothing wrong.

**Cause.** Only the gateway knew of that wait.

**Fix.** A node's condition now says so (`awaits_administrator`), in a field of its own, since the voters plan moves by the one for hindrances. `cluster status` then shows every partition as waiting, with the reason and the remedy, and `cluster wait` waits.
A node's own row still says `serving`, which means that it votes. I did not change `/readyz`: a balancer has to let the administrator in.

**Cost.** `cluster add`, `replace` and `rotate`, which wait for a settled cluster, also wait for that sync.

**Test.** `RestoredClusterTest.aClusterThatTurnsDevicesAwayUntilAnAdministratorSyncsIsNotCalledSettled`. I saw it fail without the fix.
