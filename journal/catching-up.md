# Catching up: measured, and not yet solved

**The problem.** Every robot holds every record, so one that returns from a partition must download all that it
missed. At 400 robots that is about 5 kB for each second away, and a link carries 10.5 kB/s.

**How it showed.** The first audited 400-robot run (200 s, 450 m range, 64 cores) was not settled after 50 s. Most
robots lacked 5 of 5.6 million measurements. More than eight lacked 1.0 to 1.8 million: they had been behind
links that were out, and came back only when the measurements stopped. I had taken the long settling for a lack of
CPU, and doubled the cores, before looking at who lacked what.

## Options

Only the plain exchange is built. The other sizes are estimates, for 5 minutes of the full fleet.

| option | bytes | why not yet |
| --- | --- | --- |
| plain exchange | 1.5 MB, 145 s | the ground truth, and a miss |
| hand over the belief: means and marginals, and a joint covariance for each of the receiver's pieces | 90 kB, 9 s | The neighbour must first hold and unfold the receiver's pieces. Marginals alone won't do: bounding a pose from them makes its heading's sigma about ten times too wide. It does nothing for two halves |
| sums: a neighbour folds some owners' spans into per-place factors | 230 kB, 22 s | It serves halves too. A closure promoted after the heal cuts a piece inside a sum, and must wait for the plain exchange |
| separators only | least | not worked out |

Sums look best, because the overlap rule already makes them safe. A sum that names the spans it covers can simply
displace any record of those spans, of any revision, on any robot. No version vectors need agree, and it is dropped
when the plain exchange has covered the spans.

## Overload feeds itself

A 15-minute run on 32 cores used 75 to 88% of them. At minute 7, with a profiler and other work taking some cores,
the feed fell behind and never recovered: 17 s behind by minute 9, when I stopped it. A late feed looks like a pause,
and a paused robot flushes, answers at once, reviews and ticks faster, so lateness costs more CPU. A large fleet now
learns gaps of up to 9 s as usual. That has not been tried at full size, and the real cure is slack: the solve and
its folding are a third of a robot's CPU, and are repeated on all 400.
