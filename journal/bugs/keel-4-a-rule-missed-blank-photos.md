# keel-4: a rule from outside missed blank photos, choices and alternatives

**Seen.** A form said that a defect needs a photo, by `minItems` in a `then`. A report with a defect and no photo had no problem, and was signed. So was one that fitted no branch of an `anyOf` about a blank conditional section.

**Cause.** Blank lists of photos and choices were always left out, so no rule could ask for them. The pass that finds what is asked for also saw only the `anyOf`, and not the places in its branches.

**Fix.** Those lists are now treated as conditional sections are, in rows too, and a failed choice asks for every place that a branch names. `SurveyFormsTest` has the three cases, which failed before.

**Left.** An `if` that looks into a blank conditional section sees it as left out, as the manual says.
