# One channel for all in range

**Problem.** With `radio.shared_channel`, 24 robots of `shift` never settled. Each link was paced as if it had the air to
itself, late answers brought probes and resends, and small datagrams crowded out the rest. In the densest part of 40
robots, about 20 share 12.5 kB a second.

Figures are in virtual time, one run each. *Backlog* is 40 robots in halves that lack 40 kB each. *Replay* sends what
40 real engines sent on separate links, on seeds 741 and 2, and is timed from the stop.

| Tried | Result | |
| --- | --- | --- |
| Detect sharing from round trips above each link's least | a cluster that is congested from its first datagram takes that for its least, and never backs off | dropped: the robot is told what radio it has |
| A rate limit for each robot, cut when round trips lengthen | alone, 40 robots still had not settled by 45 s | see below |
| News for several followers is broadcast once, unacknowledged | with the limit, 24 robots settled in 5 s, and 40 in 31 s or more | kept |
| Two handshakes at a time, a slack of 0.8 s before a loss is assumed, slower keepalives | 40 robots: 17 s | kept |
| Answers go so that all can overhear them, and a robot asks for a datagram at a time | backlog: 101 to 151 s became 71 | kept |
| News is not sent to those who have overheard it | backlog: 62 to 70 s | kept |
| Naps of 1 s while measuring and 0.5 s after, not 0.5 and 0.25 | replay: 39 and 45 s became 21 and 36 | kept |
| The limit's floor at 1,000 bytes a second, not 400 | replay: 23 and 20 s | |
| No limit (the last commit with one is 159bdee) | replay: 27 and 20 s; backlog: 61 and 70 s; the engine: 41 s twice, against 35 and 42 | kept, as it is simpler |

I expected congestion control to be the cure. What helped was fewer datagrams. An equal share starves the robot that
joins two busy stretches, which has the most to send.

With the engine, `shift` settles in 23 and 16 s with 24 robots, and **in 41 s with 40, on both seeds, which misses 30 s.**
The channel around the densest robots is then full for most of the shift. Each byte is still heard about three times in
mid-shift, and five times in a backlog, because the trees of different custodians use different relays. One backbone for
all of them is the next thing to try. Later figures are in [exchange-lean.md](exchange-lean.md#what-did-not-pay).
