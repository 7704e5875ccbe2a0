# deck-3: `import --replace` wrote a second spelling over an unrelated attachment

Status: fixed.

The tester of the app's newest fixes found it. It is [bridge-7](bridge-7-a-second-spelling-overwrites-a-report.md) for attachments, which I had overlooked.

**Fix.** The same rule: a made-up name replaces nothing. It also avoids the names that the line itself gives.

**Test.** `JsonLinesTest.norDoesItTakeAnotherAttachments`. I saw it fail without the fix.
