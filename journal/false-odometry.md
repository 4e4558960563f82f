# A stretch of odometry is a rival explanation

## The problem

Five made-up drives from a tester's list ended "settled" and wrong, with no conflict:

| drive | was | is |
| --- | --- | --- |
| 30 m down a shaft while 20 steps stand, with 4 true surveys below | the surveys rejected; 30 m and 631 sigma | the surveys kept; 3 sigma |
| 50 steps stand with no tag in view | one step took the blame; 557 sigma | 3 sigma |
| 8 steps stand with tags in view | 3 of them kept; 27 sigma | 2 sigma |
| a jump of 26 cm, and half of it back, with one tag in view | both kept, and the tag disputed; 7 sigma | 1 sigma, and no dispute |
| odometry states a tenth of its noise, against 12 closures | the closures rejected; 20 sigma | the closures kept; 1 sigma |

There were two causes. Screening knew only one false step at a time, so a stretch looked like many false sightings, or a moving tag. And the judge never tested a
piece, so whatever disagreed with one lost. `tests/engines/clustered/fleet/rides.py` draws other drives of the kind. At first 24 of 64 had a pose or tag over 6 sigma off, by up to 504. At the end 4 of 56 fresh ones did, by up to 13.

## With tags in view: the owner rejects the stretch

`screening/outages.py` is a fourth explanation beside a sighting, a step and a moved tag.

1. **A linear search.** With headings as reckoned, positions are linear, so no fit can get lost 25 m from the truth. Running sums give the fall in χ² for every
   stretch with one offset. An end at which odometry changes suddenly earns a credit. By itself this passed 54 of 57 drives with tags in view (one ran out of time, and passed alone).
2. **Fits move its ends.** Those drives were straight. In the search's mines (`--aim dead-odometry`) 13 of 48 schedules still failed, nearly all where the dead stretch
   missed a turn: either false steps were kept, or up to 91 true ones were rejected. Now the steps are released, at a price of 2 in χ² for each number, and the ends move by strides
   or to a sudden change. Moving outwards alone kept no false step, but still rejected up to 88 true ones. With inward strides of 6 and 24, and turns counted as sudden
   changes, 12 of the 13 reject exactly the false steps, and one rejects 2 more.

What failed: choosing the best among the stretches with a *large* offset. Under wheels that are 3% too big there always is one, and 101 true steps went. Now the best of all
is chosen, and it is dropped if its offset is small; and a wrong radius gets its turn first.

Leaps and small spikes had a test each. They are one now, which tries each odd step given the others, so that two don't hide each other, and needs one tag across and not two.
On MRCLAM's five logs the linear search alone rejected no step (one before), in the same time. With the fits it rejects 24 of 22,280, which we haven't checked against the truth, and takes 28 s for 19.

## With no tag across: the judge does without one step

The owner can't test such a stretch, and can't know what will contradict it. So it only makes it a piece by itself (`screening/gaps.py`), and cuts out a stand within one. A piece with
no landmarks says nothing once any one of its steps is gone. So the judge can reject one step, name it in the evidence, and stay exactly at the batch solution.

`hypotheses/stretches.py` proposes: failed claims with like errors, or a strained loop, name the stretches that part their two sides. `false_odometry.py` selects again
without them, and compares by [the one cost](one-cost.md). The rest is covered: the stretches in line with the rejected one, the poses inside each, and a loser by less than one more mistake.

| choice | instead of | why |
| --- | --- | --- |
| one step is rejected | the whole piece | that loses up to 300 true steps and their poses |
| the judge proposes | the owner marks a step of every stand as doubtful | that does nothing for wheels that spin, nor for a ride down and back, which needs two steps out at once |
| a cut at every gap | cuts only at stands | we feared twice the pins among sparse tags. They hardly changed: see below |
| a stand costs a step's price, and any number of stands cost it once | a price for each | they share the lift. For that reason a robot's other untested stands are covered once one has lost: without it, 6 of 6 rides down and up were 359 to 1,184 sigma off after the second ride |
| any other stretch costs two surveys | one | with one, every false prior or survey beyond a bridge of odometry was a conflict, and about ten tests of plain rejections failed. And two surveys with one error won outright |
| only one such stretch goes | any cut | two that cancel exactly would let a run of aliased closures into the middle of any path |

A stand that tags refute at one end may go on unseen. Its far end is then rejected too, so that its poses have a frame of their own.

**Understated noise** is one more rival where closures fail by paths with no tags: s times the variance costs one mistake and n · log s. If it wins, the closures are in, the error bars widen by √s, and
the stretches are covered too, since one loop can't tell the two apart. That is wide: a median of 18 to 59 times the batch's sigma where the noise was 5 to 20 times the stated. Of 72 laps with 3 to 12 closures, one is over 6 sigma (6.6).

### What failed

- Closures "agreed" if their errors were alike as vectors. A turn makes them differ along the overlap, and those 10 steps apart lost in silence. Now the motion that mends one must mend the other.
- Covering a pose as its nearest variable is covered. At a lift both sides of the conflict are at one spot, and poses were 74 to 245 sigma off. A pose now takes the cover of the variables that it hangs from. At the same time a stand began to lose its tie with a prior, so we don't know what each gained alone.
- Where the tags beyond are seen one sighting at a time, the surveys hold them, the sightings fail, and the surveys are then barred. No failure was left to propose from, so the proposals of that pass are kept.
- A blind stretch can be issued before the tag that spans it comes back into view. Then only its last step is in doubt, and the poses before were 12 to 116 sigma off. Their owner now covers them.
- Every stand in line gave way, even another robot's that a loop held tight. It had to move 800 m to mend 1 m, and the mean sigma was 92 m. One that would strain its loop by more than it saves is now left out (0.1 m).
- Among the 1,671 failed closures of the MIT tunnels some agree by chance, and two more selections took a belief from 2.0 to 10.6 s. Closures now propose nothing where no gap parts true from false (2.9 s).

## The cost in clean mines

Six robots for 120 s in virtual time, two seeds each, before and after the cuts at gaps. No true measurement was rejected, and no conflict listed, in any.

| mine | poses in the shared graph | kB sent |
| --- | --- | --- |
| `demo`, `underfold`, `outliers`, 3D, untagged, rare sightings | the same | the same |
| half untagged | 329, 490 → 330, 488 | 338, 464 → 344, 460 |
| tags 25 m apart | 812, 826 → 809, 821 | 707, 800 → 720, 803 |
| tags 18 m apart | 697, 643 → 700, 637 | 735, 844 → 736, 846 |

Such path was raw already, and closures pin it. A robot that parks in view of tags costs nothing. One that parks unseen has two more cuts. Each proposal costs one more selection in every solve.

## Left

- A smooth error of under about ten sigmas passes screening's wide gate: wheels that spin for 15 cm leave poses 7 or 8 sigma off.
- Odometry that understates its noise among tags hardly shows in the residuals, which are the sightings'. At a tenth, poses are 13 sigma off, and nothing is rejected. It needs a variance for the steps alone, on the wire and in the audit.
- A false stretch that begins unseen and is not a stand, and that tags refute only at its end, leaves its unseen poses uncovered (reasoned). One of 36 fresh `dead-odometry` schedules (1010) keeps false steps, in a turn with one tag in view.
- Victoria Park, whose odometry is biased, lists a conflict over two stretches.
- A short moving stretch whose error a loop absorbs is believed, as any error is that drift explains: 1 m in a lap of 125 m gave 16 sigma.

## Single slips, just before this

- **A median of three.** A step was odd if it was far from the three steps on each side. A change of speed hid a slip of 6 cm after a start (χ² 67 for a smooth step), and a last step has no steps after it. Now it is
  odd if it is beyond both its neighbours, and the smooth step has to win by odds of 1,000 to 1. Of 20 skids in a last step, 5 are rejected (none before).
- **A doubtful step that nothing checks is covered,** if it outruns the path beside it by half. That took the pose of those skids from 1 covered in 20 to all, and covers the tags beyond a leap with none in view.
  Covering every doubtful step failed: a path's first step looks like a leap when it is only a change of speed (seeds 100744 and 1001), and two public sets gained a conflict.
  A true sharp stop just before a pause was still doubted and covered (`second-lives`, seed 214). So was a step in the middle of one (seed 9104156). A skid now has to be beyond both its neighbours.
  And between two summed paths, whose pace the judge doesn't know, every doubtful step seemed to outrun them (seed 9104365); it no longer counts.
- **A doubtful step lost its tie with a survey.** The twin world that we had argued for in seed 12000295 didn't exist: two true sightings were rejected as well, and the slip was better by a χ² of 1,195. The one cost has since replaced that rule.

**A regression on the way.** The price of a released step was not scaled by the noise. Where every sigma was stated a third too small, releasing a step gained more than its price, so the
stretch grew to the whole piece: 73 to 80 true steps of 80 were rejected, and tags were 138 mm off where 30 is right. `test_a_sweep_has_a_row_for_each_case` caught it. The price now has the fit's scale of noise.

[A later change](silent-ties.md) prices a slip along the path as one mistake, and hears closures that show a lift.

## How the status names such conflicts

For a loop that doesn't close, `kept` has the start of each piece of its path, and nothing is rejected. For a prior or a step against the untested steps beside it, the owner lists the nearest of those steps as `kept`.
