# Containers, and R8

The host had only systemd units. No container engine was at hand, so
[the guide](../docs/operations/containers.md#what-has-been-run) says exactly what was run. The choices were reasoned, not measured.

| Choice | Why the usual one is wrong here |
| --- | --- |
| Pods start in parallel | In order, the first would wait for ever: a node is ready only once it has met its peers. |
| Services publish pods that are not ready | A node catches up through its public address. |
| Liveness asks `/metrics` | `/healthz` fails while a node reopens its store by itself, and a kill would only hinder that. |
| One pod may be disrupted | Any two nodes may share a partition. |
| The seeds are deleted after the first start | A pod that lost its volume would otherwise come back with a folder that says that it has never run. |

The docs said that R8 needs no rule from an app. Only ProGuard had been run, and with the JDBC driver, which the Android artifact leaves out. A test
now gives R8 exactly that artifact's dependencies. It failed for six missing classes of the driver, and passes with one more rule in the
store's own jar. On a busy machine it took 175 s with the optimizer and 83 s without, so CI runs it without.
