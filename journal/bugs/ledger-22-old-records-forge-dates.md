# ledger-22: old keys and old records can forge dates

Status: partly fixed.

**Found** by an outside review of the record, by reading. It has three parts.

| Part | State |
| --- | --- |
| After any restore, a writer forges 0.3.0's word for lost work | Fixed in each space that 0.4.0 or later founded, which 0.3.0 cannot open. In an older one, nothing shows when the record was made. |
| Work that 0.3.0 saved is held after a restore | Fixed where [its revoker had it](gangway-8-a-restore-holds-what-the-revoker-had.md). |
| A member with two nodes' old backups forges a Dating, even after a rotation | Open, and not tried. |

**Left to try.** An admin's record that lists the old statements which count, and ends all others. It would void the honest word of a tablet that is still at sea on 0.3.0, so it needs a person's decision.

**Test.** `WordForLostWorkStoriesTest.suchAWordKeepsNothingInASpaceThatItsReleaseCouldNotOpen` failed before. The other stories there now use a space of 0.3.0. The fix costs nothing.
