# capstan-3: on a brief link, a tablet with nothing to send never got a colleague's edit

Status: fixed, for as much news as one stream carries.

**Found by** the tester of the latest fixes, on [K16](k16-slow-links-use-up-their-leases.md)'s link: a round trip of 4.4 s, which breaks every 10 s.

**Cause.** The frames showed it. One link that went unanswered counted as a stall, and from then on every read asked all three replicas. Only a read of two brings bodies with its listing, and the link had no time for a second question.

**Wrong guesses.** That the skipped prefetch was at fault: without a stall, the simulation got the edit. My next test failed only because a sync with no timeout gives up after a minute without progress.

**Fix.** Once links are brief, every other one begins with a read of two replicas. The rest still ask all, so a replica that hangs or disagrees is got round as before.

**Test.** `ThinLinkStoriesTest.aSlowLinkThatLastsForOneQuestionStillEndsCurrentAsOfARound` has cases with a stalled first link. The two with nothing to send failed before. The script and its control pass.

**Cost.** Beside a faulty replica, up to half of such links are spent in vain.

**Left.** After a link has broken that brought objects, the same sync takes no more streams, since they could repeat parts. Further news then needs a longer link, or another sync.
