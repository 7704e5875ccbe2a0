# vault-3: a failed mend was not tried again

**Found** by the outside tester of the operator's tools. A photo was left in one bucket. [vault-2](vault-2.md) has the cause, the fix and the test.
