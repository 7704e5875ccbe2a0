# note-14: a conflict offered a mix that nobody saw

Status: fixed.

**Found** by AtSea's seed 5092531. Ada types in a note and goes back. Meanwhile Bo types in it, and then overwrites it. The conflict offered `w1 w2w8`.

**Cause.** The outcome "the value, had it not been removed" is a replay without the removal, and so a merge. Its text had a sentence conflict of its own, which nobody
was shown. Choosing it wrote the mix anew, as a sound string. The same held for a text inside a removed row.

**Fix.** In a rebuilt value, a text that has a conflict reads as its last editor left it. The other editors' versions were already outcomes. With more than 16 of
those the mix stays on offer, because some work is nowhere else.

**Not chosen.** Leaving out the splices that the remover had seen mends this seed, but two stranded typists still make a mix. Dropping the outcome loses the merged plain fields of a row.

**Tests.** `OverwrittenTextTest.whatARemovalTookIsNotOfferedAsAMixThatNobodySaw` and the seed in `AtSeaTest` failed before.
