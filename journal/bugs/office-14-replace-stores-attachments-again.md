# office-14: each `import --replace` stored every attachment again

Status: fixed.

The tester of office work found it: two reruns took a store from 3 to 9 MB. Attachments were compared only without `--replace`,
because the input can be read once, and after a comparison nothing was left to store.

The report proposed to store the file while hashing it, and to drop it if it is equal. That still writes it all, and fails on a full
disk. `FileComparison` reads the input beside the stored file instead. At the first chunk that differs it goes on as an upload, and
takes the equal chunks before that from the stored file again. A stored file that is damaged or not downloaded is replaced, as
before, so an export can still mend one.

Test: `JsonLinesTest.replacingWritesOnlyTheAttachmentsThatDiffer`, with differences at and around the ends of chunks. I saw it fail
without the fix.
