# Making the audit strict

**Problem.** Runs that were plainly wrong passed: all of 61 false closures kept, true 5 mm surveys rejected under a
gyro's bias, 24% coverage, a fleet first seen settled at 300 s. "Cut off: held" was printed when nobody had been.

## Coverage from one run

One run's errors move together, so a threshold on the share inside the ellipses is unsound. On a lone path of 100
steps with honest error bars it fell to 60% or less within 40 seeds.

| test | false alarms | 1% scale error, `demo` with tags 25 m apart (coverage 39 to 77%) |
| --- | --- | --- |
| Markov's inequality on the answer's own ellipses, at four shares | bounded for any correlation | 5 of 10 caught; it missed runs at 51% and 54% |
| that, and a joint χ² of up to 40 true positions where coverage is under 90% | half of 1e-5 each | 7 of 10; none under 60% missed |

With the batch's own answers, 5% wider, 125 honest runs of `demo`, `straight`, `portal-only`, `untagged` and `levels`
raised no alarm, and the least chance was 0.13. A 2% scale error was caught in 8 of 8.

A joint test alone was not built. It tests the noise model, not the error bars: `demo` with a 1% scale error covers 97%,
and should pass. Both tests allow θ·e along the lever, since a loose heading makes the tails far heavier than χ².
That allowance is reasoned, not measured. `portal-only` with a 1% error covers 75 to 100%, and passes.

## Kept false measurements

A residual at the solution misses a stiff false closure, as the path gives way to it. So a small run is solved again
over the good measurements, and each false one is tested by its innovation. A large run can't afford that and goes by
residuals, which only errs towards passing. Good measurements that were rejected come back only if they outnumber the
false ones; otherwise a choice of one against one would fail a run.

## Steps of sigma 1e-8

The audit's own normal equations were at fault: weights of 1e16 beside 1e3 made its sigmas up to 1.8 times too large.
Steps are now held to 1e-6, where the case agrees with the robots (1.045). A square-root solver would be exact, but
would replace the judge while it is judging a rewrite.

A wrong guess: a variance that moved by 1% across a restart, with 15 km steps, looked like rounding in the comparison.
It was in the largest direction, and the engine's. The allowance made for it was taken out again.

## The floor from state

Snapshots of every robot at the stop would show what differed, but cost the fleet its busiest seconds, and would grow
with an engine's own lag. The links' history gives what *must* have differed, for nothing. For 400 robots of
`underfold` (seed 5, 6 minutes), at about 1.5 s of computing:

| case | landmarks over the cut | time at the cut, s |
| --- | --- | --- |
| as it is; or halves healed a minute early | 1,033 | 0.5 |
| halves | 3,701 | 4.3 |
| 20 fragments | 6,321 | 8.1 |

## Watching

The watcher used to time its snapshots by the engine's reviews. It now goes by `settled` and the belief's version, and
a false "settled" fails the run, so the flag can be trusted to mean one snapshot a robot. With 50 robots on 4 cores that
was 78 snapshots while settling, twelve robots being watched closely. The price: a robot that is right before it says so
is timed late, by up to the last call before 30 s.

## Every allowance today

Ranges alone can fit a mirror image as well as the place itself. The audit searches for both, starts from the answer's own side too, and holds the answer to the lowest cost that it finds.
Where its own solves leave a landmark or a frame in two places or on an arc, a local frame is no fault, and error bars may cover the other place. Nor is a local frame where [partial surveys allow a second placing](bugs/bug-audit-picks-one-placing.md). Error bars may also cover:

- a rejected prior or survey, if as many are rejected there as used, or if it would fit about as well in place of one that is used;
- the error of odometry that no tag spans, if a step of it is rejected, a loop shows that error, or a slip of it would mend a rejected prior or survey;
- a rejected prior, for the poses before that robot's first sighting;
- a step that is unlike its neighbours, for the poses after that robot's last sighting;
- the rejected rotations of a frame's only surveyed tag, if they are over a quarter of its looks.

A true prior or survey may be rejected only if it misfits the map, within a false one's protection level, and only if no more true ones are lost than there are false ones. False steps that no tag spans count as one false survey there.
A true survey may also go with a false one if they are [the only two in a local frame](last-schedules-of-0.7.md#one-survey-against-one), and their distance is impossible.
In a streamed audit, an answer that keeps anything false may miss the truth in one place in a hundred.
