# A restored cluster that awaits an administrator is called "serving"

Status: open. It came with the fix of [K8](bug-k8-restore-undoes-a-revocation.md).

The tester of the new rules for thieves found this. While every tablet is turned away, `cluster status` shows no trouble, and `cluster wait` succeeds. Only the nodes' logs and the tablets say why.

A node's condition has a field for why it can ack nothing, but the voters plan moves by it. This needs a field of its own, and I had no time left.
