# muster-6: a signed report lost its form

**Found** by the tester of people and sign-off. Its publisher was removed. The report stayed `signed`, but could not be reviewed or issued.

**Cause.** A report's form was looked up only among those in effect.

**Fix.** It is looked up by its id among held ones too. The id has its hash, and the seal checks it again. A held form is still not listed, and nothing new is signed under it.

**Test.** `SignOffTest.aSignedReportKeepsAFormThatIsHeldLaterButNoOtherIsSignedUnderIt` failed before.
