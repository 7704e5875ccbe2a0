# Describing and serving the local API

## The description

The guide had 3,454 words, most of them tables of calls that nothing checked. They are now an OpenAPI file, and the guide keeps the rules.
Generating the file from the routes would need annotations on each. But a route already answers an unknown key with those that it knows, so `OpenApiTest` asks each one, and compares. It also validates the answers to the reads and to a few writes.
It found one fault: `PUT /approvers/DEVICE` took any body.

A roster's `code` did not guard against one that was cut short, since scripts pass the code on unread. So removing more than 20 devices now takes their number too.

## Jetty in place of the JDK's server and its relay

`Door` relays each connection to the JDK's server, which can neither listen on a Unix socket nor tell a request that was [cut off](bugs/wharf-3-a-cut-off-delete-ran.md). Jetty 12.1.13 does both, and was tried:

| | The JDK's, with `Door` | Jetty |
| --- | --- | --- |
| Our lines | | 123 fewer, and the rules about `Content-Length` could go too |
| Jars | None | Five, of 2.3 MB |
| From the start to the first answer, three runs on busy cores | 1.5, 2.3 and 1.4 s | 3.8, 2.5 and 1.6 s |
| Median of 3,000 small calls | 0.36, 0.33 and 0.32 ms | 0.34, 0.34 and 0.31 ms |
| `GuardTest`, `EveryCallTest` and `LocalApiTest` | | 38 of 41 pass |

In the other three Jetty refuses the request itself, in HTML or by hanging up, where the tests expect our own answer.

It is simpler, and it is not in yet, because these are untried: the pages in a browser, a small heap, 256 blocked calls against its 200 threads, the limit on a request's whole time, and keeping it out of the Android app.

The trial with Jetty is 844152e5, in the history but not in the product.
