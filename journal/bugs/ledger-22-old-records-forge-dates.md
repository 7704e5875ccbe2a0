# ledger-22: old keys and old records can forge dates

Status: partly fixed.

**Found** by an outside review of the record, by reading. It has three parts.

| Part | State |
| --- | --- |
| After any restore, a writer forges 0.3.0's word for lost work | Fixed in each space that 0.4.0 or later founded, which 0.3.0 cannot open. In an older one, nothing shows when the record was made. |
| Work that 0.3.0 saved is held after a restore | Fixed where [its revoker had it](gangway-8-a-restore-holds-what-the-revoker-had.md). |
| A member with two nodes' old backups forges a Dating, even after a rotation | Open. `known-bugs/run ledger-22` shows it with the ordinary commands: old copies of the nodes sign receipts for a late edit. |

**Left to try.** An admin's record that lists the old statements which count, and ends all others. It would void the honest word of a tablet that is still at sea on 0.3.0, so it needs a person's decision.

Two smaller rules were argued, and not built:

| Rule | Why not |
| --- | --- |
| A revocation names the keys that were retired before it, and no Dating under those counts | The forger makes a Proof instead. Honest ones are under old keys too, when work is saved, lost in a restore, and brought back after a rotation. As in [K53](k53-rotated-keys-spoil-old-receipts.md), the two are the same bytes. |
| In a cluster that was never restored, a Proof yields to a Dating | It would pass the script, but the forger makes a Dating instead. |

The two together might close it for revocations in a cluster that was never restored. They change what stored records mean, and leave demotions and suspensions.

**Test.** `WordForLostWorkStoriesTest.suchAWordKeepsNothingInASpaceThatItsReleaseCouldNotOpen` failed before. The other stories there now use a space of 0.3.0. The fix costs nothing.

**An attempt.** A later fixer built the second of the smaller rules, and the script held. Then the forger passed on one more edit, heard of the revocation, and synced with the old copies again,
so that they would sign a Dating. The reader showed the forged edit as before, with only the ordinary commands. The rule was thrown away. Those steps are the second script of `known-bugs/run ledger-22`.
