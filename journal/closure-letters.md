# Closures as two small letters

**The problem.** In 0.2.0 a closure cost 193 B of letters and 4.7 ms of CPU a robot-second. A crowd of 1,000 between two robots was
25 mm off at 30 s, and one of 3,000 was 89 mm off. Sums can't be revised, so a closure's term now has to be right the first time.

Figures are the worst landmark in mm, pose in mm and heading in mrad, against the batch. *Bench* is
`tests/engines/clustered/closures/bench.py`: closures alone, on exact paths. The rest is the whole engine in virtual time, on a busy machine.

## The design

**The ask carries a shape, not a frame.** The plan was a pose in a frame of three named tags, each robot using its own positions for
them. Instead the ask says where the named pose would see its three or four tags, for about 5 B more. The peer then puts its own pose
on the *asker's* shape, so the two maps' difference cancels, and it can use whichever of the tags it has. The answer is the peer's
gain times the force, with no reference gain. I did not build the frame, so the two were never compared.

**The ends on a path are a Markov chain.** Each keeps its correlation with the one before, and the other end's message: 268 B, or 856
in space. Cavities and forces are then one pass each way, with no window. So forces are a function of the messages and the evidence,
and are never stored. With 24,750 ends, a start takes 4 ms and 399 peers' digests 58 ms.

**More rounds only where a cavity has moved,** by enough to shift the other pose 0.5 mm or 0.05 mrad. Before the term, the owner asks
again; afterwards either end restates. That is 1% more asks in `underfold`, 5% in `dense-closures`, and 2.8 asks each in a crowd of 3,000.

| whole engine | worst | letters, both ways | promoted |
| --- | --- | --- | --- |
| `underfold`, 24 robots, 300 s, two seeds | 1.5 mm, 0.25 mrad | 37 B | 0.1 and 0.4% |
| `shift`, 16 robots | 1.0 mm, 0.11 mrad | 38 B | 0.2% |
| `dense-closures`, two seeds | 2.2 mm, 0.40 mrad | 37 B | 0 and 1.5% |
| 3,000 on 50 m, in one batch | 3.5 mm, 0.28 mrad, 14 s | 74 B | 1.9% |
| 1,000 on 400 m, over 10 kbps | 8.9 mm, 0.07 mrad, 25 s | 26 B | 0.1% |
| `levels`, 8 robots, two seeds | **6.5 mm, 1.4 mrad** | 100 B | 4 and 6% |

The limit on pins fell from 0.1 to 0.02 between these runs. What `underfold` promotes lies in the first second of a path, so the share falls
as a shift goes on. Its 183 false closures were all rejected, and no true one. Closures cost 1.0 ms a robot-second with 8 robots. That will be
more with 400, where few asks share a window.

## What was tried

| change | result |
| --- | --- |
| no rule for pins | bench: 21 mm with tight closures, 17 of them from one closure on a prior's pose; 0.93 mrad where a path starts at a blind end |
| promote when a pin could take a tenth of the closure's variance | 2.1 mm; 0.20 mrad |
| tight closures as terms (limit 1, on the greatest variance) | 3.1 mm and 0.40 mrad, with 1% promoted for strength; all promoted, 0.15 mm |
| a limit of 0.04 on the mean variance | 0.2% of `underfold`'s ends are over it, at blind ends, and none of 44,000 is over 0.1. Sparse tags end alike with both |
| ask the path at every step whether a pose is issued | a quarter of the CPU; batching by piece took 2.2 ms a robot-second to 1.5 |
| the peer doesn't consult the sums | no change on seven shifts in the plane, so it is kept there. In space 1.3 mm became 14 |
| four columns for every letter | the crowd took 106 B a closure and 19 s; a column for each field, with differences, 76 B and 14 s |
| send everything again after a silence | 1,598 asks for 1,000 closures over 10 kbps, and unsettled at 30 s; with one probe, 1,041 |
| start a crowd's second round from "both paths meet halfway" | up to a quarter fewer asks in one crowd, more in others, and no nearer. Dropped |

## Wrong guesses

A crowd of 1,000 on 50 m in space was 11 to 17 mm off. I blamed slow convergence, then rounding; a fifth of the tolerance and steps 8 to 16 times
finer changed nothing. What I had taken for the exact map was the batch *without* the closures; on the true one it was 6.6 mm. So many closures
between poses a metre apart rival the odometry, and a term with no precision overshoots. Rounds can't cure that.

The gate at first left out the letter's own rounding, which would have rejected true closures between very precise paths.

## Two ends with no tag in common

That is a false closure, or a true one between robots that are blind to each other's tags. It is rejected only if two of the ask's tags would
have been within the peer's usual range, *and* either robot has had some closure borne out by shared tags. Otherwise it is promoted.
A fleet of two kinds that can't see each other's tags would lose true closures by this rule; only the map could tell, and [now it does](bugs/bug-blind-kinds.md).

## Still open

- **In space** a gap is frozen on the shape of its time, and a roll is held by few, distant tags. On the bench the batch's own shape took one
  shift from 1.42 mrad to 0.37. Naming every tag that matters left 1.5 mrad, and consulting every sum 1.4.
  A closure beside a promoted one also misses that one's force: 0.8 mrad after two hours, on the bench.
- **1,000 closures on 100 m over 10 kbps** need a second round, and don't settle in 30 s.
- **A false closure to a far robot** crossed the mine twice, since the sums list seqs, and a closure names a pose. [Its reports](distant-false-closures.md) now rule most out.
- **Lost notes, and a peer that never returns.** Nothing else holds that force, and the term can't be taken back. The pose is off by
  an estimated 0.7 mm and 0.15 mrad for each such closure.
