# An audit that no one machine holds

**Problem.** The streamed audit ([audit-scale.md](audit-scale.md)) gathered everything on one machine. By proportion
the 8-hour shift needed 60 to 90 GiB there, and 15 minutes already took 293 s. Counting showed that the solve was
only half of it. An answer at hour 8 is about 12 MB of JSON, one of 2,000 robots about 7 MB, and there are several
for each robot. So the answers could no more be brought to one machine than the logs.

## What was built

Each robot has a desk on its own machine. It keeps the log and the robot's columns of the triangular factor, and
reads the robot's answers. The leader keeps the landmarks' system and the closures. A solve with the factor is two
requests: push forces up to the landmarks, and pull their moves back down.

The judging code did not change. The leader sends a desk the covariance at each entry of that robot's Schur
complement, and the desk carries on Takahashi's recursion from there. It then has a small solution of its own, with
the landmarks and one robot's poses, to which the same `compare` is applied as to a plain solve. An hour-8 robot's
Schur complement has 23,000 entries, against 2.3 million in the columns that stay behind.

One machine uses the same requests, over pipes, so the tests of the streamed solve all go through them.

## Where the closures live

| option | verdict |
| --- | --- |
| All factorised at the leader, as before up to 220,000 | Each brings two poses into the central system: 42 million entries at 15 minutes, factorised on one core while all other machines wait |
| At their owners, with machines exchanging the ends | Scales best, but needs 62,000 calls a round among 250 machines, and a second kind of failure. Not built |
| **At the leader, by conjugate gradients** | One round moves every closure's ends: 0.5 GB at hour 8. Chosen, since the rounds are few |

The iteration moved from the variables to the closures: it solves (I + J·M⁻¹·Jᵀ)·y = b. Its vectors are then 14
million long and not 63 million, and the desks remember nothing between rounds. A covariance comes out from above,
so stopping early can't bless one that is too small.

The price is that covariances are upper bounds from 20,000 closures on, where they used to be exact up to 220,000.
We expected many doubts. But the engine takes no precision from most closures, and adds 5% besides. In four real runs
of 400 robots, at most 109 of 3 million covariances were narrower than their bound, and in two of them none was.
The sampled bounds were up to 9% over the exact sigma, which only the judge of inflation feels.

## Measured

| run of `underfold` | measurements | machines | audit |
| --- | --- | --- | --- |
| 400 robots, 5 minutes | 8.6 million | 4 | 44 s; 62 s in a second run |
| 400 robots, 5.5 minutes, one machine lost | 9.2 million | 38 | 71 s |
| 400 robots, 7 minutes, three different final evidences | 12.0 million | 4 | 100 s |

The goal was 60 s for 15 minutes. That size has not been timed, and by these figures it misses. More machines did
not help: on 38, going over 1,500 timed answers took 19 s, against 12 s for 1,200 on 4, so that part is the leader's.
Some of it was finding every peer's newest used measurement, which 3dc33f8 does only for peers that could contradict
the stated age. That change has not been timed either. Staleness, worked out robot by robot, is the next suspect.

Before any 8-hour run existed, its leader was rehearsed on one machine: 400 robots and 8 hours, with all 4.8 million
closures but fewer poses, through `benchmarks/audit_scale.py time`.

| poses a second | variables at the leader | its peak | its CPU for a step | traffic for a step |
| --- | --- | --- | --- | --- |
| 4, steps solved to 0.1% | 10.2 million | 7.0 GiB | 53 s | 5.9 GB |
| 1, steps solved to 1% | 5.9 million | 5.8 GiB | 26 to 33 s | 2.0 to 2.3 GB |

The real shift has 21 million. One of its robots costs a desk 7 s to read and 11 s a step, with a peak of 2.0 GiB.
With 2,000 robots (in 20 km, for a minute) the leader took 58 s of CPU under the profiler. Two thirds of that was
counting one and the same evidence once for each answer, which it now remembers.

Spoiled on purpose among 400 real answers, one pose moved by 2 cm came out at 20.2 mm. One robot's sigmas, 1.05 of
the batch's and cut by a tenth, came out at 0.9448, with that robot named.

## What failed

- **A start in two frames.** A robot that was still catching up gave some landmarks in local frames, while the
  others' final answers gave the paths through those places in the mine's. The desks were pinned to both. A step took
  130 s in place of 16, and after three the solve had not converged. It now starts from the fuller map alone, and
  takes four steps of about 14 s. Made-up answers never showed this; real unsettled ones did at once.
- **Density had a floor.** The rule for factorising took a mine to have at least 250 landmarks. Three robots for
  8 hours have far fewer, and a mid-shift answer with under 20,000 closures took 100 s a step.
- **The fleet's tests ran the installed package**, not the checkout, so the first version of the calls between
  machines passed them without having been run.

## Proving covariances in time

After 4 hours of 400 robots, 126 of 8.8 million covariances were under their bound. Two took 21 s to solve for, since each step of the iteration moves every closure's ends. The audit
began on 124 at once and looked at its 300 s only afterwards, so it was stopped by hand, with promise 3 unchecked.

A pose is under its bound because a raw closure on it has tightened it, and any subset of the closures gives a bound too. So a doubt is first solved with the 33 ends nearest to it along its path,
which asks a few desks. Only what that doesn't clear gets a rough solve with all closures, and only what that doesn't clear an exact one. The limit is looked at before each solve.
Of 173 doubts among six robots with tight closures, whose sigmas were 1.02 times the batch's, 5 needed the second step and none the third. In a run of 40 robots for 2 hours, the first step cleared all 14 doubts in 2 s, and the audit took 73 s.
The large shift was not audited again.

A rough bound used to be labelled exact, so a ratio to it was reported as one to the batch. It is now labelled a bound.

## Proving them together

After 8 hours of 400 robots, 1,313 of 14.5 million covariances were under their bound. In 300 s the first step proved 831, and promise 3 was unchecked again.

**A misreading.** The report's least ratio was 0.9995, and I first wrote that the other 482 were under their bound by at most 0.05%. That ratio leaves the doubts out. How far under they were was not recorded, and one bound was 19% over the nearer one.
The evidence that the robots were not too sure is another: the worst doubts went first, and the closures beside a pose cleared every one that was tried. The run's folders are gone, so the 482 stay unproved.

**Why it was slow.** Each doubt had its own conjugate gradients. Every step was two rounds of calls to some 30 desks, and each desk substituted through its robot's whole factor of 2.3 million entries, for a force that dies out within metres. That took 0.35 s a doubt, with 399 cores waiting.

| option | verdict |
| --- | --- |
| Many doubts as right-hand sides of one iteration | It saves only the calls. The leader's own solve remains, a dozen times for each doubt. Not built |
| Factorise the closures beside the doubts, and take another step | It would add 80,000 poses to a central system of 8,797, and a step takes 55 s. Not built |
| A bound at each desk, from the two ends' marginals alone | It loses the correlation through the map, which is most of a pose's variance. Not built |
| **Each pose as a sparse sum of unit noises** | Chosen |

A desk gives the columns of the inverse factor for the poses that are asked for, and stops where they have decayed to 1e-14, as the factor itself does. One call serves 256 doubts.
The leader forms the joint covariance of a pose and its 100 or so closure rows from those, and conditions on the closures directly. It is the same bound as before, with no iteration's slack.
The differences between a closure's ends are taken before any product, so a frame that is loose by kilometres costs no digits.

I tried it on the saved answers of 400 robots after 15 minutes, with their poses' sigmas cut by 3.5% to make doubts. It is one run, on five cores.

| step | doubts | time for each |
| --- | --- | --- |
| 16 ends on each side | 446 | 7 ms, where it was 350 at hour 8 |
| 128 ends on each side | 46 | 69 ms |
| all closures, to 1% | 46 | 300 ms; about 10 s after 4 hours |

For eight of the doubts, the first step's sigma was 1.000004 to 1.0043 times the exact one. The second step cleared none of its 47, since what was left came from distant closures that tighten the map.
I kept it for runs with over 300,000 closure rows, as insurance against the third: on small worlds it narrowed a bound from 1.13 of the exact sigma to 1.003. After each step, only the answers that had those doubts are compared again.

**The truth for queries** took another 245 s, because the leader made the true paths of all 400 robots for each of two queries, at 0.3 s a robot. Each desk now gives the few poses that the solve has.

**What is left,** by the 8-hour log, should add up to about 360 s. The three steps take 164 s, and reading the logs and answers 43. The first 77 s are probably the leader's: on this machine it takes 44 s to make the shift's 4.9 million link events again, and 10 to go over them.

## Two figures that could flatter

The **floor** scaled each link's bytes by the whole fleet's share sent until the settle time. With summaries standing
in for records, the tightest link is busiest *after* the fleet is right. Links are now counted one by one while the
fleet settles. Records that cross before then still count, needed or not, as nothing outside a robot can tell them
apart, so the report also gives the floor until the last wrong answer.

The **replay check** waited 2 s for its own machine's robots. An answer can now be right a minute before its last
record arrives, and then move by a millimetre. It waits for the whole fleet, and says so if it gave up.
