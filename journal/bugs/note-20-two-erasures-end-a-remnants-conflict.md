# note-20: two erasures in a remnant ended its conflict

Status: fixed.

**Found** by the Figures seed 107099059.

**How it showed.** Ada removes or overwrites a note while Bo types in it. Only his typing is left, and a conflict offers the whole note. Apart, each erases another part of that remnant, and each still has the conflict.
After a sync the remnant was gone, and so was the offer, though nobody had settled it.

**Cause.** The conflict was found through the typing that still showed. Both erasures followed the removal, so they did not lead back to it.

**Fix.** The rule for a disputed sentence now holds for a remnant too: erasing settles it only if one person left nothing of it.
After a removal, `Removed.behindRemnant` takes the typists from the erasers' own versions. After an overwrite, `TextOrigins` goes on counting them as stranded. Nothing new is stored.

**Not chosen.** Always counting the typists that an eraser still saw would reopen a conflict that a shipmate has settled by erasing all of the remnant.

**Test.** The three cases of `OverwrittenTextTest.twoWhoEachErasePartOfARemnantSettleNothing` failed without the fix. `FiguresTest` runs the seed.
