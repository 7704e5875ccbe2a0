# chart-8: dead invitations stayed open after a move

- **Found by** a tester, with `chart-8-dead-invitations-stay-open-after-a-move.py`.
- **How it showed.** After a move, `invitation make` made no new link, the list said "open", and the tablet waited at the former host for ever.
- **Cause.** The directory did not say which cluster a link names, and the former cluster went on taking requests.
- **Fix.** An invitation is noted with its cluster and generation, and counts as withdrawn under any other. That is the rule by which a restore ends one too.
  A closed cluster shows an invited device the notice, which checks it, and says to ask for a new link.
- **Tests.** `JoinDeskStoriesTest.aMoveEndsTheInvitationsThatNameTheFormerCluster` and `aClusterThatWasLeftTellsAnInvitedDeviceToAskForANewLink`.
- **Cost.** Every open link must be made again after a move.
