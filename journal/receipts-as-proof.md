# Receipts prove that work was saved in time

## The problem

A revocation, a suspension or a demotion keeps what the replicas had when they learnt of it. Two things hide that order. After a restore, saved work goes up again behind the decision. And at sea there is no replica to ask.
Version 0.3.0 filled both gaps with members' statements, and each counterexample added a rule about whose statement counts. Three scripts on real servers still failed:

| Bug | Why no statement could fix it |
| --- | --- |
| [thieves-4](bugs/thieves-4-restore-holds-a-revoked-tablets-work.md) | Only a reader had the work. A reader who is believed can write with a stolen tablet. |
| [dates-3](bugs/dates-3-a-restore-undoes-a-revoked-admins-saved-grant.md) | Only a writer had the grant. A writer who is believed can make itself an admin. |
| [wards-2](bugs/wards-2-revoking-the-founder-at-sea-holds-saved-work.md) | The crew had the grant by file, and did not know that it was saved. |

## Options

Only the first and the last were built. The others were argued, and have no numbers.

| Option | Verdict |
| --- | --- |
| Members' statements, as in 0.3.0 (a32073fe) | It fails the three scripts. |
| Also let the revoker speak for the grants that it has seen | It helps only wards-2, and lets in a thief's grant that reached the revoker first. |
| A receipt signs one bit, "nothing here came late". Each replica keeps its newest for each author, and hands it to readers. | This was a study's proposal. It adds a row to every upload, on the busiest path. And one late item would spoil the bit for all honest work that needs it. |
| A receipt signs which decisions its signer knew, and an answer to a read is a receipt too | Built. Replicas store nothing more, and make no more signatures. |

## Servers and sync (163cd5aa)

A receipt's [context](../docs/internals/protocol.md#receipts-as-proof) names the signer's newest admin records, the revoked writers that those have not removed, and the map's generation.
A quorum whose contexts lack a decision had the named items, and all that they need, before it. The order is thus signed when the work is saved, before anybody knows that it will matter.

- A reader's receipts are leaves of a Merkle tree under the signature that its answer has anyway. So it can show one without showing its other spaces.
- The unsigned bulk of a download proves nothing. The signed read after it asks about the heads of what is still unproved.
- A device keeps the first receipts that prove each item, since those know of the fewest decisions. Shipmates and sync files pass them on.

## Devices

Kept receipts decide nothing, or two members with the same items would show different documents. A member publishes them as a Proof record, and only for an item that would be held otherwise.
A former member may do so too, because the grant that looks late may be its own. A Proof never holds anything, so a hostile member cannot hide work with one.

If an admin was back first, its removal has already left the work out. Its next sync admits what a Proof covers. For dates-3, an admission may now name records as well as bundles.
Granting the role anew would have been simpler, but could overturn a later demotion that the restore has also lost. An admitted grant keeps its old place, so such a demotion still follows it.

Two traps each have a test:

- **A removed admin admits its own grants.** So an admission counts only once it stands without its own help. `RightsPropertyTest` checks that the order of arrival does not matter.
- **A restored cluster has forgotten the decision.** It then signs honest receipts for an edit that was really late. So receipts from a later generation yield to an earlier Dating, and only receipts from before the last restore lead to an admission.

## What each half gained

The first half changes nothing that a device shows: it only collects the receipts. With it alone, 17 of the 36 cases of `RestoredWorkStoriesTest` fail, as does the test of wards-2. With both, they pass, and so do the three scripts and their controls.
It also deletes the writer's statement for lost work, the repeating of such statements (`LapsedWords`, 180 lines), and the rows that remembered what was saved when a device heard of a decision.

## What the simulation found

After each seed, `ProofClaims` demands that a member can prove all that it calls saved. That found two gaps in the first half.

- **One seed of 600 (51).** One replica's log no longer fitted the reader's cursor, so its signed listing named nothing. The reader was up to date with work that it could not prove, and might have sailed so.
  Such a sync now adds one round. My first test of it passed without the fix: with all three logs reordered, comparing trees forces a second round anyway. It takes exactly one.
- **16 of 60 seeds with moves.** In a cluster founded before 0.3.0, the map for proofs names founding keys, so after a rotation the device could not find the key of its newer receipts. It now keeps those entries too.
  The first guess was that the simulation's old maps left the founding keys out. They did, unlike the operator's file, but with that alone mended the 16 failed.
  I did not make `org connect` keep earlier founding keys, since it is also how a false map is replaced.

| Planted fault | Caught by |
| --- | --- |
| `bulk-gets-no-receipts` | Seed 1 |
| `receipt-context-stale` | Seed 1 |
| `answer-nonce-unsigned`, refitted | Seed 22 |
| `proof-from-one-receipt` | None of 150 seeds. I added `ReceiptStoriesTest.eachReceiptOfAProofMustCoverTheWork`, which does. |

## Cost

None of this was timed. A sync with nothing new asks for no receipt and gets none. One with news gets a context for each space that has any, and the device keeps the receipts in a row and marks what they prove.
It no longer writes the cursor that 0.3.0 kept for each space that had grown. No Proof is made or checked in a space that no decision concerns.

## What is left

- **Work saved by 0.3.0 gets its receipts at the first syncs after the upgrade.** If a restore loses it before that and its author is revoked, it is reported as held until `space admit`. In 0.3.0 a writer would have spoken for it.
- **A stored statement of 0.3.0 counts only while its author can write.** Nobody repeats it any more. If that writer loses its role before an admin has settled the case, and no member has receipts, the work is held likewise.
- Nothing shows when such a statement was made. So in a cluster that was ever restored, a hostile writer can still forge one, as it could in 0.3.0.
- At sea, work that was saved only after it was handed over has no receipts aboard. It is held until a member syncs, since a thief's edit looks the same.
- Revocations themselves have no receipts, so [keys-1](bugs/keys-1-saved-revocation-comes-back-late.md) stays.
