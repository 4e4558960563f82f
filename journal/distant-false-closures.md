# A false closure need not cross the mine

## The problem

3% of the main job's closures are false, and most of those name a random pose of a random robot. The mine is 33 hops long. So each stop left about 45 closures whose ask and answer had to cross much of it,
before the owner's rejection could cross it a third time. In a traced run of 400 real robots (`underfold`, 240 s, seed 60318), half had first said `Done` after 9.9 s, 90% after 14.0 and the last after 19.4.
**The last eleven had all waited for such an answer,** from 10 to 25 hops away. On full cores a round trip took 9 to 16 s, so each ask also went two or three times.
After `halves`, 804 such asks and 718 answers shared the cut with the backlog. On new ground either end also solves the whole map, to say where it is.

## Options

| option | result |
| --- | --- |
| A term doesn't wait for a far peer's answer | Tried in virtual time, with no clear gain. The owner's `Done` still waits |
| Reject if the peer is over six hops away, and no sum of these tags has any of its path | Tried in virtual time: 99% were done at 3.3 s in place of 8.1. But it rejects true closures between [robots that see different tags](bugs/bug-blind-kinds.md), and ignores raw path |
| The same, with the map's distance to every sum of the peer's | Reasoned. It needs every sum's account and shape, and a report to show that the pose is shared. It can't judge the newest poses, and in a long shift each robot has been everywhere |
| Ask "where were you?" as the closure is posted | Reasoned. A round trip takes 5 s and more, so a third of them would still be on their way at the stop, and the slowest decides |
| Solve while only such closures are open | Reasoned. A rejection changes no mean, but it would cost every robot a second solve's bookkeeping |
| **Go by the peer's reports of where it was** | Built, in `closures/tracks.py` |

## The rule

Every robot already hears each other's reports, which name the tags beside a pose. It keeps one every 40 s, as bytes, and 24 for each robot: about 1 MB for 400.
Between a report and the named pose the peer has gone at most 20 m/s, and it sees at most 100 m. If that ball misses the owner's, the closure is rejected. Otherwise the peer is asked as before.

- The named pose may be at any time between the two reports around it. Beyond the newest, it takes the latest of three bounds: the closure's `t`, when that was stored, and the slowest rate of pose ids in the peer's reports.
  My first version went by that rate alone, which decides a little more. A second reader broke it with a vehicle that is carried 2 km in 300 s with no poses: the rate spread those 300 s over 600 poses, and a true closure was rejected.
- The owner's own ball comes from its tags in view or, if its last solve lacks them, from its own reports. So the rule never costs a solve.
- A ball goes round at least two tags, since one may have been moved.
- A false prior can keep two paths apart on a map that is minutes old. So a peer is asked if any sum of these tags has its path.
- A peer within three hops is just asked. One that is out of reach is judged only for poses up to its last report, since it may have been carried here. The rest are judged when it returns.

I had feared that 20 m/s would decide too few, and that the newest poses would need a tighter rule. But the mine is 12 km long. This is by geometry alone, for 200 stops with 45 false closures each:

| | asked, of 45 | the furthest peer that is asked, hops: median, 90% |
| --- | --- | --- |
| before | 45 | 28 |
| 20 m/s, with a report every 45 s, by the rate of pose ids (as in the traced runs) | 6.2, nearly all within three hops | 3, 3 |
| the same with 12 m/s | 6.1 to 6.4 | 3, 3 |
| **20 m/s, and any time between two reports** | 7.8 | 4, 6 |

## What it doesn't do

- Groups that have been apart from the start have no reports of each other. Their letters also wait until each end is in sync, since a stranger may hold another log of its id.
- In a long shift true closures name distant peers too, and poses older than a track. Those letters cross the mine as before.
- A vehicle that is faster than 20 m/s by its own `t`, and that shares no tags with the owner there, can have a true closure rejected. `docs/promises.md` says so.

**Tests.** `tests/engines/clustered/fleet/test_distant_peers.py`.
