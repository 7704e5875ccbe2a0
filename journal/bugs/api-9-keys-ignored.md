# api-9: unknown keys were ignored

Status: fixed.

**Found by** the tester of the local API. A `splice` with `value` for `insert` erased a word, inserted nothing, and
answered 200. A `DELETE` with `seen` swallowed an edit that it had not seen.

**Cause.** `splice` and `increment` followed the standard's rule to ignore unknown keys, though they are not its
operations. Routes that take no body never looked at one.

**Fix.** Those two operations refuse unknown keys. Every `GET` and `DELETE` refuses a body with keys, in one place, and
so do the four `POST`s that take none.

**Test.** `LocalApiTest.noKeyOfABodyIsIgnored`.
