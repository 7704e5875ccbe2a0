# Two tiers of tests

## The problem

`mvn verify` ran everything. That took 16.5 minutes on 32 cores, and the classes' times added up to 66 minutes, which is about what a laptop would wait.
Some tests also needed Chromium, SeaweedFS or `curl`. The aim was about ten minutes on two cores, with only a JDK and Maven.

## The options

| Option | Verdict |
| --- | --- |
| Rename slow classes to `*IT`, under Failsafe | Not tried. It renames a hundred files, and `-Dtest=NAME` would silently run none of them. |
| A list of slow classes in the poms | Not tried. A class that is renamed drops off the list. |
| `@Tag("slow")`, selected by `slow` and `!slow` | Chosen. The two are complements, so no test can be in neither. |

A tag filter also applies to `-Dtest=NAME`, which would then pass without running a slow class. So that property turns the filter off.

The line is at about 7 s on 32 cores. `DemoTest`, `SavedWorkTest`, `NoEditIsLostTest` and a few others stay in the quick tier though they are above it, since they check the most.

## Figures

Each is one run in a fresh clone, on two cores of a 32-core AMD EPYC VM that other work kept full. The path had only Java, Maven and Debian's base tools.

| Quick tier | Time |
| --- | --: |
| First try, with the libraries already downloaded | 10 min 38 s |
| Without seven more classes, and with 250 MB of libraries to download from a nearby mirror | 9 min 24 s, for 3,777 tests |

The slow tier's 944 tests then passed in 40 minutes, on four such cores with two test JVMs.

The first try had missed `AdminCommandsTest` (69 s), whose file still had its former name. I had also taken classes with real servers to cost the same on two cores
as on 32. They take two to three times as long.

JUnit's discovery found 2,134 test methods before the first try, and the same 2,134 names after it: 1,642 quick and 492 slow. That leaves out Android's, none of which is tagged.
In a copy with one module and stubs for the release scripts, `.ci/run` failed for a failing quick test, a failing slow test, a skipped test and a failing build of an earlier release. It passed with none of those.

## CI

A second pass of Maven costs time, since a module's slow tests no longer overlap with the compiling of others. Two changes make up for that:

- `RestoredClusterTest` took 348 s, mostly waiting, and `fleet`, `chaos` and `cli` all waited for it. It is now two classes, of 178 and 202 s.
  With more, the fault tests would start while the sweeps and the browser still fill the machine.
- The three earlier releases are built beside the new one, while no test runs.

The second pass at first compiled most modules again, since protobuf regenerates its sources. With incremental compilation off it compiles nothing, and takes 24 s besides its tests.

The check for skipped tests piped `find -exec grep -l {} +` into `grep`. With very many reports, one batch without a match would have failed the pipe and hidden a skip. It now tests each file.
