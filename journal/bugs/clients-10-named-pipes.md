# clients-10: `doc attach` refused a pipe that has a name

Status: fixed.

The tester of clients found it: `<(...)` and `/dev/stdin` gave "Illegal seek". After a short read, a `BufferedInputStream` asks how
much is available, and Java 17's stream of a file answers that by seeking. The report blamed `Document.attach`, but that has no
buffer. It was the command's `Input`, which `import` and `doc edit` use too. It now answers that nothing is available.

`file read` had the same stream, but reads a sync file twice, so no pipe can serve it. It now says so.

Test: `DocCommandTest.aPipeThatHasANameIsReadLikeStandardInput`. I saw it fail without the fix.
