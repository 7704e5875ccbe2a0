# davit-7: punctuation and some strokes are not ignored

Status: open. This is its tester's account; no fix has been tried.

`Words.split` breaks at an apostrophe or a dot, so `O'Brien` and `OBrien`, or `D.N.V.` and `dnv`, miss each other. `appendPlain` lacks `ħ` and `ð`.
