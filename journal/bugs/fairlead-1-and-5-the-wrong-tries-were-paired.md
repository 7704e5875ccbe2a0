# fairlead-1 and fairlead-5: the wrong tries were paired

Status: fixed, by [one change for every try](../one-change-for-every-try.md), which overrules what follows.

Status: fixed.

**Found** by the tester of the fix of [gimbal-3](gimbal-3-an-increment-after-a-repeat-counted-twice.md). Both gave a wrong count on a restored tablet, with no conflict.

- **fairlead-5.** A `PUT` was sent again, and then the increment that had followed it. That counted twice. The fix of [marlin-1](marlin-1-two-increments-with-one-id-counted-once.md) paired two tries only by a mark, and a `PUT` has none.
- **fairlead-1.** After a repeat, two branches' increments with one id counted once. Any two tries in the history made twins of them, also tries that came before both branches. My fix of gimbal-3 had widened that.

**Cause.** The comment had the rule: two versions must *differ* by a write that was made twice. The code never looked at the rival's version, and I added a case instead of checking that.

**Fix.** `Tries.differByTwoTries` walks back from the rival. It pairs a change that only the rival has with one of ours, by their ids, or by what they do if neither has one.

**What is left,** from reading. Two equal edits of one version without ids pass for two tries. If each is followed by an equal increment with one id, those count once.

**Tests,** which failed before: `LateRetryTest.anIncrementAfterAnUnmarkedEditThatWasMadeTwiceCountsOnce` and `twoTriesBeforeBothVersionsMakeNoTwins`.

**Cost.** Such an increment holds in memory the changes that its version lacks.
