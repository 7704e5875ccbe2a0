# windlass-3: the first layout issued another sign-off than 0.4.0

**Found** by the outside tester of upgrades, who also gave the cause. For a version with two signatures, `doc issue --first-layout` often differed from 0.4.0's file, so a true report looked forged.

**Cause.** 0.4.0 chose by hash, and this release chose the earliest in either layout.

**Fix.** The first layout chooses by hash among the sign-offs that 0.4.0 made, which their bundles' kind tells. Choosing among all would let a signature from after the upgrade change the file.
A file that 0.4.0 issued between two signatures needs `--sign-off` with its seal.

**Cost.** One more pass over the document's bundles.

**Test.** `SignOffTest.theFirstLayoutChoosesAsTheFourthReleaseDidAmongItsOwnSignatures` fails without the choice.
