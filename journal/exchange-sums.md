# Sums as replicated logs

**Problem.** Flooding records made catching up cost as much as the time away, and offering every stream to every
neighbour was a fifth of all bytes. Sums replace most records: about 150 logs, to which the fleet appends 20 increments
a second. Fresh ones must be quick, and a robot that lags should get one composed difference for each sum.

Figures are from `python -m benchmarks.exchange`: virtual time, `underfold`'s links, stand-in bodies, one run each.
Counts and seconds are exact. CPU is from a busy shared machine and varies by a third.

## The design

A fresh increment travels the tree of its custodian, which records already had. Offers of versions are the safety net,
and the way in which a robot that lags finds out. It asks one neighbour for each sum, with the boundaries that it has, and
is sent the difference from the highest that both share. A difference is offered and passed on while it still arrives:
stored and forwarded whole, 7 kB would take 0.6 s at each of 35 hops. Two rivals were only reasoned about. One spanning
tree for the fleet doubles the hops in a mine with loops. Offer, ask and answer for every increment costs three trips a
hop, and 45 bytes of offers for 80 of content.

Boundaries thin with age by one rule on every robot, so neighbours share them without talking. Composing on every
increment would cost 1.2 ms a second, so a sum is thinned after 32. After 8 hours, with 28,744 versions in the busiest
sum, the archive has 6,786 differences in 3.8 MB (1.0 MB composed) and 5.5 MB of disk, and opens in 0.07 s. After one
hour it has 7,225, 1.3 MB and 2.2 MB.

| 400 robots, 33 to 34 hops; seconds from the last post | routes | sums | letters |
| --- | --- | --- | --- |
| connected, seed 1 | | 8.0 | 7.8 |
| halves, 5,000 closures, seed 3 | 4.3 | 13.5 | 12.4 |
| 20 fragments, 33,000 closures, seed 2 | 5.8 | 17.8 | 19.0 |
| the same, seed 1, before the changes below | 13.0 | 19.3 | 23.0 |

The first 1.4 s go on noticing the stop. After fragments, a robot behind one link needs about 160 kB, or 14 s.

## What went wrong

- **A robot that got a sum whole had one boundary,** which its neighbour then thinned away. At 50 increments a second it
  fetched the whole again and again. The sender now spares the last version that it gave whole.
- **Passing an increment on is no proof of holding it.** Robots forward increments that are ahead of their turn. The
  neighbour took that as their version, and ignored their asks. It showed only on a shared channel, as a tail that never ended.
- **An absorbed sum's own absorbed sums** would have stayed for ever on a robot that missed the middle one. An increment now
  names them all, so nothing is dropped before its container is held.

## A quieter exchange

| Change, in mid-shift, 400 robots, seed 1 | bytes sent a second | datagrams | an increment's delay, median and 99th percentile, s |
| --- | --- | --- | --- |
| sums on the old links | 5,400 | 18.7 | 2.5, 8.1 |
| routine offers and quick keepalives only on a spine of about 3 links of 13 | 4,830 | 17.3 | 2.1, 7.7 |
| relays nap 0.25 s, not 0.125; no offers of what the neighbour has offered; half the minor lists | 4,500 | 14.9 | 3.5, 11.0 |

The last row leaves settling where it was (8.0 s against 7.9). **The goals of 2.5 kB and 2.5 ms are missed.** Bodies and
letters alone are 2.2 kB. Real robots spend about 4.5 ms (50 of them, with the full fleet's increments), and the profile
is flat, at about 0.2 ms for each datagram sent and received. Only longer naps would lower it, at the cost of delay.
So the exchange still needs to know that measurements have stopped: a budget of wake-ups can't tell the last increments
from the steady ones, which keep it drained.

| After a heal: 150 robots, 8 fragments | sums held, s | datagrams sent by a robot |
| --- | --- | --- |
| offers at once to every neighbour | 12.7 to 13.3 | 900 to 910 |
| only to those likely to ask | 14.9 | 855 |
| to the others after 0.3 s | 12.1 | 870 |
| and naps of 50 ms, not 25 | 11.6 | 700 |

I expected pruning the offers to be nearly free. It left spare links idle, and saved little.

New lists of links are pushed, to those neighbours that the sender and better-ranked robots don't reach. That took routes
after 20 fragments from 13.0 s to 5.6.

## A link that loses half

At 50% loss, 0.5 s of delay and 10 kbps, two robots needed a median of 23 s, and over 30 s in 7 of 30 seeds. Each of about
eight steps waited out several timeouts. Now the first round trip is believed at once, and where 30% is lost a datagram
that has the link to itself goes three times: a median of 11 s, and at most 22 s in 60 seeds. Copying only small
datagrams gave 12 and 32.
