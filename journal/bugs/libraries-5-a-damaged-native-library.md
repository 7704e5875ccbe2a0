# A damaged file in the cache crashed every command

Status: fixed.

Found by the tester of the libraries, who cut the unpacked native libraries to half their length. Every
command then died with SIGBUS until the cache was deleted by hand.

`NativeLibraries` trusted any file with the right name. It now keeps the library's CRC-32 beside it, checks
that at each start, and unpacks again if they differ or the CRC is missing. Comparing with the jar's entry
would need no second file, but the callers give it only a stream, which would have to be inflated each time.

Cost: each start reads the library once more.

Test: `NativeLibrariesTest`.
