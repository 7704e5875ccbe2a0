# signal-6: a request that was cut off among its headers was carried out

**Found** by the tester of the local API. It emptied a photo, and undid the wrong edit.

**Cause.** The JDK's server takes the end of the stream for the end of the headers, and a missing length counted as an empty body.

**Fix.** A write that reads its body needs a length, or chunks. The server gives no way to see the cut itself, so a call that takes no body, such as a `DELETE`, still did what its first line asked, until [wharf-3](wharf-3-a-cut-off-delete-ran.md).

**Test.** `GuardTest`.

**Cost.** `curl -X POST` of an undo, or of a person's revocation, now needs `-d ''`.
