# hull-5 and hull-6: two restored nodes voted unconfirmed

Status: fixed.

**How it showed.** One node of three is down while an edit is acked. The other two are restored from backups. All three served, and a tablet was "up to date" without the edit (hull-5).
No generation began, so a writer's word for a revoked tablet's lost work did not count, and that work was held (hull-6).

**Cause.** One intact voter vouched for the restored nodes' map, and nothing else was asked.

**Fix.** [Neither votes until the operator confirms](../two-lost-replicas.md), and that begins a generation.

**Tests.** `DoubleLossStoriesTest`, and `RestoredClusterTest.twoRestoredNodesOfThreeWaitForTheOperatorEachTime`, which replaces a test that demanded the old behaviour.
