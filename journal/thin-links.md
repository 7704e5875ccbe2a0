# Links that are thin, or whose queue is seconds long

Each figure is one run of `ship-link/trial NAME`, over real TCP with cubic, on a 32-core VM that other
programs kept busy. "Before" is b3eb6dd.

| Trial | Before | After (5db66a2) |
| --- | --- | --- |
| `thin`: 1 MB at 64 kbit/s, 10 s queue | Saved in 160 s, for 1.24 times its bytes | 136 s, 1.05 |
| `thinner`: 300 KB at 20 kbit/s | Gave up after 62 s | 133 s, 1.08 |
| `bloated`: another upload keeps a 6 s queue | Moved everything, then retried until its timeout of 300 s | Ended after 96 s, current as of its last round |

The fault report has `thin` failing too. It passed in our one run.

## A moving link

The device could not see that its link was moving. Its bytes vanish into the kernel's buffer at once,
and a reply comes only for a whole frame, which takes 26 s at 20 kbit/s. So it guessed a rate.

| Option | Verdict |
| --- | --- |
| Assume a lower rate | Not built. Any figure is wrong for some link, and slows the escape from a gateway that has really stalled. |
| **The pulse says how many bytes the gateway has read** | Kept. The simulation uploads at 4 kbit/s with it, where a frame takes two minutes. |
| Longer timeouts while bytes are in flight | Not built. TCP's acknowledgements of the pulses wait in the uplink's queue too, so the pulses stop for as long as that queue. But a frozen gateway must be left in 500 ms. |
| **On silence, dial another gateway and keep the link until that has opened** | Kept. The handshake crosses the same queue twice, so it measures the link for us. A frozen gateway costs what it did. A dead network is now noticed after 45 s, not 0.5 to 5 s. |
| **Pulse once a round trip** | Kept. By arithmetic, acknowledging ten a second takes a fifth of 20 kbit/s. |

These three were measured only together.

A gateway does not pulse before its first whole frame, so a long one is now preceded by a tiny one.

A bug on the way: the new timestamps started at zero, and a monotonic clock may be negative. The
simulation's clocks are, and two old stories failed at once.

## Past the lease cap

Raising the cap would make every writer, and every restart, wait for the slowest reader. But a round
that is too late still holds all that was acked before it began. So the result has `currentAsOf`.

The hard part is when to stop. A round is also late if the servers are overloaded or the tablet slept,
and then it should try again. So it stops only when the link was too slow twice in a row. At first
a round was excused if a pulse showed that the gateway had the request and was waiting. That was wrong: in an
overload run with starved devices, 255 syncs on loopback gave up. Now a round counts only if the first sign
from the gateway took 2 s, counted in four timer checks, so that the device's own delays are left out.
The simulation has that case. The overload was not run again.

## An idle app

| | `ship-link/trial idle`, MB a day with IP headers |
| --- | --: |
| Before: a pulse a second on two links, and a sync every 25 s | 28.6 |
| A pulse every 30 s, and syncs ever rarer, down to one in 5 minutes | 2.0 |

That is with two spaces. `OnlineLinkStoriesTest` holds 17 under 5 MB. We first designed two modes, alert
and dozing, with the standby link dropped in the second. One mode is simpler, and the standby is what
makes rare pulses harmless. The price: a metered device has no standby, and so hears nothing for up to
90 s if its gateway freezes. A replica keeps a watch for 15 minutes, not 2.
