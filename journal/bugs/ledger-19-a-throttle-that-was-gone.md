# ledger-19: The changelog promised a throttle that was gone

**Found by** the tester of the project's record, by reading.

**Cause.** The throttle was reverted, and its line stayed.

**Fix.** The line is gone, and the README names the later storm that missed its goal. No code changed, so there is no test.

**Left.** Why that storm was slow is [not isolated](../surge-at-full-size.md). It gave no wrong answer, and it takes many machines to repeat.
