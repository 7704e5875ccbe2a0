# ballast-1: an old voter's silence counted as proof

**Found** by the tester of the servers' fixes. In mid-upgrade, `cluster vouch --stopped` unseats a voter that runs 0.4.0, and a report is acked. That voter and an old disk of the other then said "up to date" without it.

**Cause.** The fix of ledger-2 needs the stopped voter to say that it has not met the other. 0.4.0 lacks that field, and its absence read as "met".

**Fix.** Of two voters, one that does not say counts as unmet.

**Cost.** Beside a fenced node and a voter on 0.4.0, a rebooted voter waits for the fenced node, or for a vouch. [chandler-3](chandler-3-an-upgrade-beside-a-fenced-node.md) narrowed that to a voter on 0.4.0 that has yet to return.

**Test.** `VoterTest.whatOneOfTwoDecidedWhileTheOtherWasStoppedOutlivesItsDisk`, with a voter that answers as 0.4.0 does. Without the fix, one version is decided twice.

## A snapshot that takes the other voter back to 0.4.0

That release ignores the field, so the stopped voter must guard itself.

**Fix.** While it is unmet, it gives a caller on 0.4.0 no pledge until it has heard all other nodes, or is vouched for. It counts such a voter as met only if a survey shows it to have returned.
A voter on 0.4.0 can do none of that, so `--stopped` is refused unless that node was last seen to run 0.5.0. Each voter notes this in its pledge.

**Tests.** `VoterTest.anUnmetVoterGivesAnOlderReleaseNoPledgeUntilItHasHeardTheThirdNode` and `aVoterOfAnOlderReleaseCountsAsMetOnlyIfItIsSure` failed before. `onlyAVoterThatWasLastSeenUpgradedMayBeUnseated` covers the note.

**Cost.** If one of two voters dies before its upgrade, it must be started again or declared lost.
