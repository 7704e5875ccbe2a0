# A shut-out tablet was told to start again empty

**Found** by a tester, with the script `warden-12-a-shut-out-tablet-is-told-to-start-again-empty.py`.

**How it showed.** Invited again, it heard that it was revoked, and to start with an empty folder. It held the only copy of a report.

**Cause.** `JoinRound` refused every device that gets no keys, also one that is only reported as cut. The roster had meanwhile unlisted it.

**Fix.** Only a revoked device is refused, and no longer told to discard anything. The roster keeps a shut-out device listed, and an answer lists it again and gives back its roles. On Android a link, or **Join again**, leads a shut-out tablet to the joining screen.

**Test.** `ShutOutDeviceTest.theUnchangedRosterKeepsItAndANewLinkLetsItBackIn` failed without the fix. `InvitedTest.aTabletThatIsShutOutJoinsAgainWithItsWork` has the Android screens.

**Cost.** None.
