# The cold tier, on a slice

`ColdBenchmark` in `cli` puts 700 photos of 3 MB on three nodes, and moves nine tenths of them to two SeaweedFS servers.
All of these shared four cores of a busy machine, and the nodes had just started, so the CPU figures are on the high side. Ranges cover two runs.

```sh
mvn verify -pl cli -am -Dtest=ColdBenchmark -Dsurefire.failIfNoSpecifiedTests=false    # needs weed on the PATH, and 20 GB
```

| For one node | Without a cold tier | With 90% cold | Ratio |
| --- | --: | --: | --: |
| A rebuild receives | 1,897 MB of 1,890 | 214 MB of 2,100 | 0.10 |
| A backup writes | 1,905 MB of 1,890 | 222 MB of 2,100, as the second | 0.11 |
| A new device gets 210 MB, over loopback | 0.7 to 0.8 s | 2.0 to 2.5 s | |

| For one node, and each GB of photos | |
| --- | --: |
| CPU to take it in | 4.0 to 4.8 s |
| CPU to move it out, when all three replicas write it | 10 s |
| CPU to rebuild it, hot; cold. One run, less the node's start. | 3.3 s; 1.7 s |
| Disk that it keeps once cold | 5.7 MB |

