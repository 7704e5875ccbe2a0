# operator-5: an interrupted `remove` or `replace` is never finished

Status: fixed.

**Found by** the tester of the operator's tools. After Ctrl-C the node stayed `draining` for ever, and `cluster wait` said that all was settled.

**Cause.** The command gave two orders, and the second only after its wait.

**Fix.** The first order notes a *departure* in the charter. The controller retires the node once it holds no partition, is no voter, and has handed over its copies or is silent. `cluster wait` waits for that.
`drain --undo` withdraws it. `replace --no-wait` no longer needs a `remove` afterwards.

The command still sends the second order, which then changes nothing: a voter that runs 0.2.0 drops the new field.

**Cost.** One more field in the charter and in `membership.json`.

**Left.** `rotate --node 0,1,2` is still a loop in the command, since each step needs the operator's key.

**Test.** `ControllerTest.aNodeThatIsToDepartIsRetiredWithNoFurtherOrder`.

A later check took the fix out of a scratch copy: with a controller that retires nobody, the test failed.
