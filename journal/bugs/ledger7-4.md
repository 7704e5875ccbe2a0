# ledger7-4: a demoted tablet wrote through the former host

- **Found by** a tester, with `ledger7-4-a-demoted-tablet-writes-through-the-former-host.py`.
- **How it showed.** After a move during an outage, a writer was made a reader. It then edited, and synced with the former host. So did a shipmate, whose receipts later proved the edit in time. Every device showed it, with no warning.
- **Cause.** The former host was never told. And its receipts counted against every decision but a revocation that was signed after the notice.
- **Fix.** It is now [told, and closed](ledger7-3.md), which alone makes the script pass. For the time before that, a former cluster's receipts count only against a decision that it dated.
  No device of this release publishes others. After a notice that was signed at level 0.7, none counts them either.
- **Why in the notice.** If the rule went by the organization's level, a raise would change old verdicts. The flag is in what 0.6.0 takes for padding.
- **A wrong guess.** I planned an exception for receipts that the decider itself holds. A demotion and a revocation already keep all that their author had seen.
- **Tests.** `RelocationStoriesTest.norAgainstADemotionOrARevocationThatItNeverGot` and `norWhenAMemberPublishesThemAllTheSame`.
- **A changed test.** `whatTheFormerHostSavedBeforeARevocationKeepsItsEffect` kept work that only a shipmate's receipts proved, against a revocation that the former host never got. That cannot be told from this bug. The revoker now has that work first.
- **Cost.** Such a device's honest work is held until `space admit`, if neither the decider nor the new cluster had it.
- **Left.** A member who takes the demotion itself to a former host that is not closed can have it dated there.
