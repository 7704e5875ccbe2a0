# galley-2: a page kept its status while the app was frozen

Status: fixed.

It was a lead of the tester of the app's newest fixes, which the tester of clients and connectors then showed. With the process stopped or stuck, and nothing typed, a page went on saying "Up to date" while shipmates' work was acked.

**Cause.** The event stream stayed open, and the page took silence for no news. The stream has a heartbeat every 5 s, which only the server made use of.

**Fix.** After 12 s of silence the page says "App not answering", and shows no *Saved*. It keeps the stream, and carries on when a byte arrives.

**Cost.** A call that holds the device for that long, such as a large import, gives the same words.

**Test.** `UnsentWorkTest.aPageShowsNoStatusOfAProcessThatHasFallenSilent`. I saw it fail without the fix.
