# vault-8: draining onto nodes of 0.3.0 lost saved work

**Found** by the outside tester of the operator's tools. The old nodes could not read a newer tablet's items, said that they lacked something, and the drained nodes erased their copies anyway.

The cause, the fix and the test are those of [vault-1](vault-1.md). The mix of releases itself was run only by the tester's script.
