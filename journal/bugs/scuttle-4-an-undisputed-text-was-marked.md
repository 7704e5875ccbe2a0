# scuttle-4: the history called an undisputed text disputed

**Found** by the tester of the app's and the import's fixes. One inspector edited a text and undid that, while another overwrote it. No device listed a conflict, but the next edit was marked.

**Cause.** The marks came from the state alone, which knows that someone edited the overwritten text, but not that it came to nothing.

**Fix.** `conflictsUnder` judges each conflict over a whole value again with the past, as a device does.

**Tests.** `OwnPastTest.anEditThatWasUndoneDisputesNoOverwrite` failed without the fix. So did three of the four seeds of `soItDoesAmongUndosAndRowsThatShift`, which adds undos, row objects and shifting rows to cleat-7's random test. With the fix, 60 seeds showed no unmarked mix and no needless mark.

**Cost.** Such a conflict makes the marks recall its place's history. The values of 2,000 changes to a table with ten of them open took 3.7 s on a busy machine. That case was not timed before.

**Left then.** A conflict of which the state has no trace, such as an overwrite beside an erased word, was not marked. That was cleat-7, which 0.6.0 fixed.
