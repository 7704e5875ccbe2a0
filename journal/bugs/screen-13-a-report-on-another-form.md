# screen-13: an import overwrote a report on another form

**Found** by the tester of the app, who also gave the cause. The report gained fields that its form lacks. Cause, fix and test are those of [files-2](files-2-another-forms-units.md).
