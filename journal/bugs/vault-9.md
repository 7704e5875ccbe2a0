# vault-9: no bucket was refilled while photos waited to move

**Found** by the outside tester of the operator's tools. A photo was left in one bucket. [vault-2](vault-2.md) has the cause, the fix and the test.
