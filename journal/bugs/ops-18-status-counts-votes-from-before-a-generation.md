# ops-18: the status counted votes from before a generation

Status: fixed.

**Found by** a fixer, who suspected `RestoredClusterTest.noMapOfTheLostCluster…` of being flaky: a test that waited for the same "four serve" had failed once.

**Cause.** It was the product's fault. `Census.votes` counted a replica that had yet to hear of the newest map, since it keeps its vote through a move. But no vote is carried into a generation. So when a late node
began one, `cluster status` and `cluster wait` could say for a moment that all serve, just before all stopped. `may-stop` and the checks for lost data asked the same question.

**Fix.** A vote counts only from the generation's first epoch on. The test is unchanged.

**Test.** `ControllerTest.aVoteFromBeforeAGenerationIsNoVoteInIt`. I saw it fail without the fix. I never saw the suspected test fail.
