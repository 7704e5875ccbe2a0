# porthole-4: a request that was cut inside its length ran

**Found** by the tester of the fix for wharf-3. `POST /undo` with `Content-Length: 0080` was cut after the first 0, and undid the latest edit in place of the named one.

**Cause.** Any length counted as proof that the headers were whole. A length of 0 proves nothing, since no body has to follow.

**Fix.** The relay notes whether a caller's bytes ended with a blank line. If they did not, a write runs only if it declares a body, which then has to arrive.

**Not taken.** Refusing only padded lengths cannot work: the server sees just `0`. Refusing every 0 on an ended connection would refuse whole requests.

**Test.** `GuardTest.soIsOneThatIsCutOffInOrAfterALengthThatStartsWithZero` cuts that header at every byte. It failed without the fix.

**Cost.** A caller that ends its lines without CR, or sends further requests ahead, and also shuts down its sending side, may have a write with no body refused. A whole `DELETE` with no length now runs on such a connection.
