# Flooding: pull or push

Every record must reach 400 robots, each with 1 to 19 neighbours, over links of 12.5 kB/s. The choice is whether a
robot sends a new record to its neighbours at once (push), or announces it and waits to be asked (pull). Pull costs
two more trips at each of up to 59 hops; push sends copies.

## What was measured

Commit `1b8b75c` has all three designs; `fetch.PUSH_ON` and `PUSH_OFF` choose between them.

- **Pull:** offer, ask, run.
- **Push:** send fresh records with their offers, unless the neighbour has said that it has them or the link
  already has a queue. Backlog and losses fall back on pull.
- **Adaptive:** push only to a neighbour for which 90% of our recent offers were the first that it heard.

`benchmarks.exchange settle --robots 100 --steady 8`, with each robot's traffic multiplied by four so that links are
loaded as with 400. Seeds 1 to 4, 17 to 19 hops.

| | pull | push | adaptive |
| --- | --- | --- | --- |
| record bytes repeated, steady | 1.3 to 1.6% | 199 to 228% | 2.9 to 3.6% |
| median link load | 7.5 to 8.6% | 31 to 34% | 8.0 to 8.8% |
| datagrams per robot-second | 40 to 44 | 41 to 49 | 40 to 44 |
| median delay of a record, s | 1.3, 1.6, 1.2, 0.9 | 1.0, 1.1, 1.0, 0.7 | 1.2, 1.5, 1.2, 0.9 |
| records settled, s | 20.2, 14.4, 16.1, 14.1 | 20.0, 13.5, 18.5, 16.5 | 20.8, 15.0, 19.6, 16.1 |
| floor for pull, s | 16.7, 11.0, 13.5, 10.8 | | |
| letters finished, s | 5.7, 6.4, 6.0, 6.3 | 13.6, 14.1, 11.3, 14.4 | 15.1, 11.1, 14.3, 6.8 |

Pull stayed, until `exchange-trees.md` found a push without copies. Push saves a fifth to a third of the steady delay, triples the bytes, settles no sooner, and doubles the
time that letters take.

## Wrong guesses

I expected the adaptive design to win, by saving two datagrams in three on chains and leaves. It saved none, and
settled later on every seed. I did not find out why it hurts letters so much.

I also expected settling to be bound by latency, and first planned subscription trees to cut the trips. A trace of
the last robot to finish showed its one link at 89 to 112% of its rate in every full second of the wait. The mine's radio graph
averages 6 neighbours but is full of bridges and leaves, so nearly every byte crosses some single link. What counts is
goodput there: 10.5 of 12.5 kB/s, the rest being loss (5%), datagram headers (4%), record heads and offers (6%) and
repeats (1%). The trees were never built. Only sending fewer bytes can help much.

The first floor counted only the records published at the stop, and made the exchange look twice as slow as the radio
(19.8 s against 9.5). The slow robot had been cut off, and lacked 206 kB, not 120.

## Smaller decisions

- **Streams are addressed in 16-byte cells, not by record number.** An ask then has a known size, so neighbours share
  a backlog evenly, and a 256 kB record needs no mechanism of its own: it crosses 4 lossy hops in 26.5 s, where the
  floor for one hop is 20.5 s.
- **Heads are coded against the last record of the same topic**, not simply the last record. Bytes on the air per byte
  of body went from 1.224 to 1.188 for 25-byte records, and from 1.204 to 1.193 for a mixed backlog, at 5% loss.
- **Batching while measuring.** Raising the gap between offers from 0.05 to 0.12 s a neighbour, and between letters
  from 0.1 to 0.2 s, cut datagrams from 41 to 32 a second and raised the median delay from 1.6 to 1.9 s. The shorter gaps stay,
  since what is under way at the stop adds to the settle time.
- **Solved later, by stripes (`exchange-ticks.md`):** one owner with 300 kB and four neighbours, all linked, takes 25.9 s against a floor of 6 s. They all
  want the same next cells. Striping a burst over several streams should fix it, but gives up arrival in order.

## Holes

Skipping superseded records makes a prefix an incomplete description of what a robot holds. M is told that record r
is a hole, and loses its source before r's successor arrives. K still holds r. Their prefixes become equal and their
live sets never do. Holding back M's prefix until the successor arrives would stop it from relaying a long backlog, and
the successor may be in another life's stream. So quiet neighbours compare two digests, and bisect when prefixes agree
and contents don't. The same path refetches a record that fails its checksum on disk: a test that changed one byte of
a stored body showed that SQLite's own check passes such a file.
