# api-10: smaller wrong answers of the local API

Status: fixed. One remark in it has no fix with the JDK's server.

The tester of the local API found these.

| What | Cause and fix | Test |
| --- | --- | --- |
| `{"deleted": false}` without `seen` never restored | It went through `edit`, which refuses a deleted document. It now restores. | `EveryCallTest` |
| A decomposed space name gave 404 | Names were compared as given. | `EveryCallTest` |
| A `GET` beside a delete and a put gave 409 or 404 | It read again if the document had changed, but not after a refusal. | `EveryCallTest` |
| A chunked file over the limit gave 409 | The body is now counted as it is read. | `EveryCallTest` |
| A `changes` event lacked `restarted` | Added. The page then reads everything again. | `EveryCallTest` |
| `POST /sync` went on after going offline | It fell back to a connection of its own, as a plain `sync` is meant to. It now uses `BackgroundSync.syncAndWait`. Interrupting it would have been shorter, but an interrupt closes any file channel in use. | `AppStatusTest` |
| The repeat of an edit that was made got 409, if the history was too large | Finding the first try rebuilt its version. If that does not fit, the history is now searched for the id, in pieces. | `TinyHeapTest` |

I saw each test fail without the fixes. The chunked body shares its test with api-6, and that failed before it got so far.

In the last case the two tries cannot be compared, so a caller that gives two edits of one version the same id is not told. A repeat
without an id is still refused there, as too large. The unchanged `PUT` that the README listed here was fixed with api-5.

A bad `%` escape still gets a 400 in HTML. The JDK's server answers it before any handler or filter runs. The manual says so.
