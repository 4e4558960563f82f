# Closures again: ends that follow pins, on pages

**The problems.** `v1` was 23 mm off on ten robots of `underfold` unless its yield limit was 8%, and nobody knew why.
It promoted 0.57% of the closures of a 400-robot run (204 of 35,775 looked at: 73 ends refused, 62 for their yield,
69 others), which would be 27,000 in a shift. And every force, not only every ask, rebuilt a window from the log.
That was 70% of the CPU in a run of one hour, which never settled.

## The 23 mm

The two robots at fault turn at a blind end, where one tag is in view. All rows are `v1` on those ten robots:

| | worst |
| --- | --- |
| yield limit 15% | 23.5 mm |
| the same, with force and shift tolerances 15 to 20 times finer | 23.5 mm |
| yield limit 50% | 31.1 mm |
| yield limit 15%, and a fifth of the strain allowed on a promoted pose | 1.6 mm |
| nothing promoted at all | 3.9 mm |
| nothing promoted, and windows of 400 poses on each side, not 100 | 1.1 mm |

Neither the yield nor the prior was the cause. There a pose's hold fades over more than 100 poses, so the window was
too short, and ends that felt its edge were refused. Their closures were promoted, which pinned two dozen poses.
The closures *between* those pins stayed pulled, and a pull went straight to the landmarks and missed the pins. The 8%
limit merely promoted the rest of them. It took one printout of every closure's standing to see that, where seven
changes of a constant had shown nothing.

## What replaced it (b5bdb2a)

**An end is the pose given every shared variable near it.** A path is a chain, so the nearest pin on each side is
enough. The gradient on a pin travels as one more pull, anchored at the pin, whose net force on the landmarks is that
gradient. So the graph needed no new kind of factor, and the closure's record is whole. Reactions, holds, strains and
the rule for fleets of 40 went. A window that is too short is widened, not refused. The ten robots end 1.1 mm off with
nothing promoted, and the yield limit is 60%.

**A force needs no window.** When an end is described, its covariance with the poses around it is kept: its reach.
Shifts and the robot's own poses are sums of reaches.

**One note for each stretch** holds its closures, their own ends and the guests on it, so they are lost together or not
at all. Each side sends its whole state with a checksum of the other's, and a restart costs one digest a peer.

I did not let the ask carry the asker's end. The peer would have to publish a record that covers another robot's
measurement, and the asker's end isn't ready until its stretch is. So evidence still takes an ask, an end and a record.

## What I got wrong on the way

| symptom | cause | cure |
| --- | --- | --- |
| up to 43% of closures promoted for not coming to rest | the force was compared with its own 8-bit rounding | keep it unrounded |
| 7 mm in a dense crowd, and *worse* with finer tolerances | a review revised the record but not the force that the poses bore | weigh again in each review |
| 24 s to settle there | a pull has no precision, so revisions on a pin overshoot by the sum of the yields | promote a crowd above 0.5: 4.5 s |
| headings 0.8 mrad off, whatever the tolerances | a reach stopped at 100 poses even where the window went on | faf8d0c: 0.3 mrad |
| one pose 11 mm off (search seed 55) | 15 fixed corners missed a turn | corners by need (cc0d692): 0.8 mm |
| poses 17 mm off (seeds 82, 152) | a force was borne though its record never came | count only closures in the evidence |
| a map 22 mm off in a lasting split (seed 614) | a pull on a frame's origin, whose owner could not revise it | promote those, as `v1` did |
| a dozen closures never in the evidence, in one `portal-only` run of six | their pull leaned on a hinge between two frames, and waited | promote those |
| closures left the evidence at a restart (seed 7) | with no belief yet, pins were sketched, and the unrest promoted them | wait for a belief |

Pulling where `v1` promoted made moves of 15 mm and 3 mrad ordinary, and each of these was harmless at a tenth of that.
A pull on the only prior of a frame has the weakness of seed 614 too. No schedule has shown it. Seed 189 still
fails, at 1.04 mrad: a closure is in the evidence, but its owner has lost its note, and can't ask the peer across a split.

Over six seeds each of `shift`, `portal-only`, `levels`, `straight`, `tight-closures` and `dense-closures` (8 to 16 robots,
60 to 200 s, at 7d5b77b), the worst was 3.1 mm and 0.25 mrad. Seven slices of `underfold` promoted none of 1,052 closures.

## What it costs

From `python benchmarks/closures.py --robots 2 --minutes 480` at 19cde5d, in CPU time on a busy machine, with a review
every 20 s or less:

| hours | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 |
| --- | --- | --- | --- | --- |
| closures, ms a robot-second | 4.7 | 4.8 | 4.9 | 4.7 |
| of which windows | 1.9 | 2.0 | 2.0 | 1.8 |
| one review, ms | 37 | 41 | 43 | 50 |
| pages, MB of scratch file and of notes | 2.2 | 4.3 | 6.6 | 8.7 |

At the end, closures and the review held 3.1 MB of objects, and a restart cost them 1.1 s. The cost is flat, but the
aim was 3 ms for both. What is left is spread thinly over small array calls; the next step is one kernel for a window
and its ends, and one for weighing.

Letters are 193 B a closure with eight robots, against about 210 in `v1`. A lone closure takes three, but so few robots have
many closures with each peer, and those confer. Pulls at blind ends and next to priors also leave out more precision
than before: before closures on origins were promoted again, one 80 m mine had a median sigma ratio of 1.11.
