# Races in the tests

## The problem

4aef89d6 passed all of `.ci/run`, and then failed it by a race in the rotation of keys. About a hundred classes use real processes, sockets or a browser, and a whole run takes over 20 minutes.
So plain repeats find little: a test that fails once in fifty runs would take a day to show.

## What had failed before

These are the failures in the kept logs that did not come every time.

| Test | Cause | Fix |
| --- | --- | --- |
| `AppDemoTest` | The product. The list offered "Forms and approvers" before it had a space. | b4fa0cef |
| `FleetRunTest` | The checker missed what a subscriber's sync stored over a link of its own. | 28538460 |
| `ColdTierTest`, too many bytes in a rebuild | Probably the guide, which stopped a store while a node still held a pack. It now waits until less than the smallest pack is left. | a1e1cdab, 95aa8693 |
| `ColdTierTest`, restarting a store | Probably SeaweedFS's slow stop. The guide now kills it. | f7c6bdeb |
| `RestoredKeysAndFoldersTest` | The product. An operator lost the voters when they changed keys between two questions. | 91b3fe3c |

`ColdTierTest` then passed six times of six on four overloaded cores. Its two causes remain likely, not proven.

## Ways to find more

All ran on four cores of a busy machine, beside other runs. None of the disturbances is kept in the tests.

| Way | Found |
| --- | --- |
| Repeating the whole suite | `AppStatusTest`, below, in two runs of three |
| Reading the tests | Three waits that polled a cluster's status and then judged a second survey, and 16 clicks on an element that the page might redraw or move |
| Delaying half of the app's API calls by up to 400 ms, in all 18 classes with a browser | Nothing |
| Reporting each tap that the guard against double taps would swallow on a faster machine | Nothing. With a wider reach, as a control, it reported taps at once. |
| Freezing a random JVM of the test for up to 0.8 s, more than half of the time, in 36 classes | Nothing. **It also missed the known race of the keys,** in eight runs on 4aef89d6, so it says little about windows of milliseconds. |
| A pause of 9 s after each stop of a node, in tests of nine classes | Nothing more |
| Repeating six quick classes with threads 10 to 100 times | Nothing |

`known-bugs/run` needed no second try, and `release/mixed-fleet` passed from all three releases, once each at e17344aa.

## A sync that did not name the unreachable nodes

`AppStatusTest` stops two nodes of three, makes an edit, and wants the page to say "unreachable". It said only that the third node "reaches too few other nodes to know who is revoked".

**My first explanation was true, but not the cause.** If the stops outlast the third node's lease of the revocation list, it turns the tablet away before any round has run.
A pause of 9 s gave the very same failure on 4aef89d6, so I let the test take either reason (7bd46785). But the test had never failed before, and now did twice in a row.
Timing the stops showed that each took 0.4 s.

| Code | Runs in which the page named an unreachable node |
| --- | --: |
| 4aef89d6 | 9 of 9 |
| After 73308043, by which idle followers put their syncs off | 4 of 9 |
| With 2f3f9d42 | 9 of 9 |

My second guess was that an edit no longer ended that wait. A trace showed its round starting within 60 ms.
The fault was older: a sync with work to send dropped a gateway that was cut off without keeping its round's troubles. Until 73308043, an idle sync had run first and left them behind.
`DiallingStoriesTest` now demands both nodes by name, on a simulated clock. The browser's test still takes either reason, since a graceful stop may take 5 s.

So reproducing a failure's message does not prove its cause. The rate must fit too.

## Suspects that were cleared

- **Ports of parallel test JVMs.** `LocalCluster.freeBasePort` reserves its range against other processes, below the ports that the system hands out. The scripts with fixed ports run after all tests, on ranges of their own.
- **A stopped app's port,** which the system chose and could give away. The connections that the app has just closed keep it: of 50,000 binds to port 0, none got one of ten such ports, and 66 got one of ten that had had no connection.
- **A photo's width, read as soon as it shows.** The page hides an image until it has loaded.

## What still depends on time

`ShipNetworkTest`, `SeedTest`, `FullDiskTest`, `RestoredNodesTest` and chaos's `QuotaTest` give a sync 2 to 8 s, and expect it to have learnt why it fails. All passed while their processes were being frozen.
A machine that stalls for that long would fail them.

## A tap beside a problem that appears

`FormsPageTest.anAmendmentNamesTheRowsThatChanged` lost its first tap once, on a loaded machine. I suspected the guard against double taps, but the two taps are 200 px apart.
A probe showed the target moving down by 25 px about 250 ms after the report opened, when its section's problem appeared. A tap that is aimed before that and lands after it misses the label.
None of 24 probes lost its tap, so that cause is inferred. The test now waits for the problem, and the shift is a known issue.

## A test of the rule that page-1 ended

`StatusTest` demanded that nothing is decrypted during a sync, though someone watches a query. Since listeners no longer wait for a sync, that held only if the sync was over before the listener ran.
It passed twice and then failed, with 507 changes decrypted. It now demands that of a device with no listener, and of one with a listener that its totals only rise until they are complete.
So a device with a listener does index during a sync of text. What that costs it was not timed.

## Typing before the new report had opened

`WebAppTest.aDoubleTapOnNewReportMakesOneReport` failed once in CI, with two untitled reports. It looked like a failure of the guard against double taps, and was none.
"New report" asks the device for the forms before it opens anything. The test typed "Tank check" at once, while the button still had the focus, and the space pressed it again.
Delaying every call of the page by 60 to 260 ms gave the same message, and failed two more of the app's 304 tests. One had the same race, and all such tests now wait for the empty title.

The other was the page's fault. If a tablet was removed and added again while the page had no event stream, a refused edit waited for "Try again". The page now retries when the stream returns.
A second such run found one more. A draft did not note that its report was erased, so just after a reload "Save a copy" gave an empty report, and not the unsent edits. It now does.
