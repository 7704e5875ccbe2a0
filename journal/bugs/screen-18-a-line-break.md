# screen-18: a line break joined two words

**Found** by the tester of the app, who also gave the cause. An imported "frames 4", a break and "5" showed as "frames 45", and the next key stored that.

**Cause and fix.** A browser's input drops line breaks. The page now shows each as a space. Refusing the cell would not have been enough, since any program can write one.

**Test.** `OwnFormsTest.aLineBreakInAFieldOfOneLineJoinsNoWords`.
