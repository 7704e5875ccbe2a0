# stores-1: a rebuilt node was seen to serve before its folder said so

**Found** by CI, where `ColdTierTest` failed once.

**How it showed.** A node was wiped, rebuilt, seen to serve and stopped cleanly. `backup create` then called its store "older than the store that the node last had". An operator meets the same after `cluster up` or `/readyz`. The node also still counted as restored at its next start.

**Cause.** `RestoreState.recovered` clears `unproven` and takes up `last-fsync` again. Only the membership's check, every 5 s, and `cluster status` called it, and neither did once the node was stopping. A rebuild ends just before the first check, so the gap was usually short.

**Fix.** The node notes its recovery before it tells anybody that it has caught up, and when it stops. It answers `cluster up` with "behind" until it has, unless it waits for an administrator.

**Test.** `RestoredClusterTest.aRebuiltStoreCanBeBackedUpFromTheMomentThatItIsSeenToServe` kills the node as soon as it serves. It failed with CI's message without the fix. `ColdTierTest` is unchanged.

**Cost.** `cluster up` also waits until a restored node is sure of its revocations, without which it serves no device.
