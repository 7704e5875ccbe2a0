# The two storms, side by side

A doubled p99 once went unseen, so each batch of work is timed against the one before. Each set is three alternating runs with seed 640217, on a 32-core VM that ran nothing else. No run had a violation.

## 8a7d448b against a32073fe

The host kept the last run of 8a7d448b waiting five times as long as any other. The longer waits of `port-dense.json` came from [rounds of 10 ms](rounds.md#how-long-a-round-is).

| `port-dense.json` | 8a7d448b | a32073fe | Ratio |
| --- | --- | --- | --: |
| Returning device, to up to date: p50, ms | 152, 154, 160 | 119, 86, 92 | **1.67** |
| p99 | 571, 816, 711 | 592, 437, 444 | **1.60** |
| Its second sync, p99 | 280, 486, 347 | 263, 233, 200 | **1.49** |
| Live edit, to its ack, p99 | 218, 214, 276 | 110, 75, 113 | **1.99** |
| Server CPU a device, ms | 30.1, 31.0, 32.7 | 38.7, 31.9, 33.9 | 0.92 |
| Device process CPU a device, ms | 153, 153, 166 | 148, 127, 134 | **1.15** |

| `busy-small.json` | 8a7d448b | a32073fe | Ratio |
| --- | --- | --- | --: |
| Returning device, to up to date: p50, ms | 1,060; 1,255; 2,091 | 1,441; 1,775; 1,906 | 0.71 |
| p99 | 3,779; 6,410; 8,500 | 8,846; 8,931; 9,395 | 0.72 |
| Its second sync, p99 | 2,034; 3,196; 5,140 | 4,001; 5,508; 5,151 | 0.62 |
| Live edit, to its ack, p99 | 1,572; 5,018; 8,081 | 2,174; 6,912; 7,994 | 0.73 |
| Server CPU a device, ms | 127, 141, 144 | 213, 211, 203 | 0.67 |
| Device process CPU a device, ms | 610, 657, 709 | 722, 724, 726 | 0.91 |

## 7ad6ba7d against 9ef06453

9ef06453 is 8a7d448b with a few fixes. The host kept the last run of 7ad6ba7d waiting almost four times as long as any other.

| `port-dense.json` | 7ad6ba7d | 9ef06453 | Ratio |
| --- | --- | --- | --: |
| Up to date: p50, ms | 74, 89, 71 | 202, 163, 162 | 0.45 |
| p99 | 359, 516, 310 | 1,202; 542; 542 | 0.66 |
| Second sync, p99 | 193, 266, 159 | 703, 273, 316 | 0.61 |
| Live acks, p99 | 116, 122, 101 | 360, 162, 236 | 0.49 |
| Server CPU a device, ms | 30.1, 33.8, 29.7 | 38.0, 32.4, 31.7 | 0.93 |
| Device process CPU a device, ms | 120, 134, 111 | 186, 159, 156 | 0.76 |

| `busy-small.json` | 7ad6ba7d | 9ef06453 | Ratio |
| --- | --- | --- | --: |
| Up to date: p50, ms | 963; 996; 968 | 949; 1,018; 1,034 | 0.95 |
| p99 | 2,066; 2,302; 2,120 | 2,413; 2,787; 3,482 | 0.76 |
| Second sync, p99 | 928; 1,016; 1,039 | 1,257; 1,423; 1,629 | 0.71 |
| Live acks, p99 | 530; 544; 533 | 1,069; 1,261; 1,376 | 0.42 |
| Server CPU a device, ms | 101, 108, 107 | 129, 128, 129 | 0.83 |
| Device process CPU a device, ms | 396, 426, 423 | 562, 570, 571 | 0.74 |

Nearly the same code cost `busy-small.json` 141 and 657 ms in the first set, and 129 and 570 in this one. So this VM was about a tenth quicker for that workload.
Multiplying the two sets' ratios gives 0.56 of a32073fe's server CPU and 0.67 of its devices', where dividing across the VMs gives 0.51 and 0.58. The products are the safer figures.

## 479b241e against a32073fe

| `port-dense.json` | 479b241e | a32073fe | Ratio |
| --- | --- | --- | --: |
| Up to date: p50, ms | 76, 75, 71 | 120, 99, 121 | 0.62 |
| p99 | 406, 372, 301 | 573, 478, 943 | 0.65 |
| Second sync, p99 | 215, 205, 130 | 281, 247, 517 | 0.73 |
| Live acks, p99 | 112, 117, 77 | 134, 139, 107 | 0.83 |
| Server CPU a device, ms | 31.8, 30.6, 30.0 | 38.1, 35.5, 39.2 | 0.80 |
| Device process CPU a device, ms | 124, 124, 113 | 144, 139, 154 | 0.86 |

The bytes sent for each change were 0.99 of a32073fe's.

## fbc95dbe against a1e1cdab

The host kept the second run of fbc95dbe waiting over three times as long as any other.

| `port-dense.json` | fbc95dbe | a1e1cdab | Ratio |
| --- | --- | --- | --: |
| Up to date: p50, ms | 79, 85, 70 | 95, 73, 78 | 1.02 |
| p99 | 406, 513, 331 | 609, 270, 412 | 0.98 |
| Second sync, p99 | 217, 278, 173 | 379, 121, 213 | 1.02 |
| Live acks, p99 | 78, 116, 100 | 142, 84, 101 | 0.99 |
| Server CPU a device, ms | 33.1, 33.0, 29.3 | 35.6, 29.9, 31.2 | 1.06 |
| Device process CPU a device, ms | 125, 127, 112 | 133, 122, 121 | 1.02 |

| `busy-small.json` | fbc95dbe | a1e1cdab | Ratio |
| --- | --- | --- | --: |
| Up to date: p50, ms | 1,007; 966; 962 | 958; 967; 947 | 1.01 |
| p99 | 2,092; 2,138; 2,128 | 2,219; 2,530; 2,130 | 0.96 |
| Second sync, p99 | 950; 891; 926 | 967; 982; 914 | 0.96 |
| Live acks, p99 | 581; 566; 561 | 495; 491; 498 | **1.14** |
| Server CPU a device, ms | 108, 101, 98 | 103, 94, 92 | **1.08** |
| Device process CPU a device, ms | 451, 423, 400 | 409, 383, 378 | **1.10** |

In `port-dense.json`, every median lies inside a1e1cdab's range. **Three figures of `busy-small.json` were worse in every pair of runs.**
Live acks rose by 70 ms, far more than either range, and so miss the goal of 500 ms that a1e1cdab met here. The two CPU figures are less certain, since their ranges overlap.
The change for thawed nodes was suspected, and [later runs cleared it](live-acks.md). The devices [do the same work](tablet-cpu-floor.md#the-rise) at both commits.

The set took 28 minutes, about 265 s for each run of both workloads, where 15 had been planned. So fbc95dbe was not run beside a32073fe or [the baseline](baseline.md).
Multiplying by the earlier sets' ratios gives 0.85 of a32073fe's server CPU in `port-dense.json` by way of 479b241e, and 0.90 by way of 7ad6ba7d. In `busy-small.json` it gives 0.60 for the servers and 0.74 for the devices.
These products assume that the commits between the sets changed nothing.

## 25196ad2 against a32073fe

[The manual](measurements/port-sync.md#figures) has this set. Its 0.49 for the servers' CPU in `busy-small.json` shows that the product above, 0.60, was too high. So the devices' 0.74 may be too: runs on two different VMs gave 0.58.
My summary script cut its lines short, which lost this set's live acks and devices' CPU. 25196ad2 still had [the throttle](slow-nodes-and-overload.md#where-a-live-edit-waits-in-an-overload), which acts only while a line stands.
