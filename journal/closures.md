# Closures: pull, promote, and what lies between

**The problem.** At full size there are 167 closures a second. A promoted closure cuts two paths and floods about
300 B, four times what a link carries in all. Ignoring closures left the study's map 28 to 650 mm off.

## Options

From the study (worst landmark; survey every 250 m / 1,000 m / portal only): as independent factors on the
landmarks, 0.3 / 2.2 / 17 mm, but not conservative, and 13 / 163 / 121 mm when tight. Tightening both ends in
sequence was exact in a tidy replay, but 4 to 59 cm off with bursts or stale ends, and gave negative variances.

Both remaining designs are in the engine. Live, on `shift` (24 robots, 120 s, 888 closures, instant network):

| | worst | flooded | letters | engine CPU a robot-second | median sigma ratio |
| --- | --- | --- | --- | --- | --- |
| promote all | 0.65 mm | 259 kB | none | 19.7 ms | 1.050 |
| **pull where possible** (87%) | 0.80 mm | 67 kB | 185 kB | 10.2 ms | 1.051 |
| the same with the pull's gradient left out | 7.40 mm | 66 kB | 185 kB | 10.1 ms | 1.051 |

A letter crosses a few links and a flooded byte crosses all of them. The design allowed a pull a provable lower
bound of precision. I send none: the sigma ratio shows there is 0.1% to gain. With tight closures (2 cm, 2 mrad)
the rule promotes every one, and ends 1.1 mm off.

## The pull was wrong near shared poses, twice

The first live pull (fbb32f7) was 16 mm off on `shift`. I suspected the tolerances of the force iteration, then
the rounding of the gains; making them 20 to 200 times finer changed 4.01 mm to 4.03. The worst poses were all
pose 0. An end is a pose *given the landmarks*, so a force that moves pose 0 never reaches the prior on it, and a
prior turned by 0.1 mrad swings the map. Promoting closures that strain a shared pose gave 1.05 mm.

`portal-only` was still 7.6 mm off, with no priors at all. Seven more parameters made no difference, and each
closure's gradient agreed with a leave-one-out batch solve to 4%. Comparing run by run found one whose closures
touched poses 5 to 21 of robot 7, in the frame `robot:7:0`. A local frame's origin is an infinitely stiff prior.
Treating it as one gave 1.1 mm (190c539). Both hunts would have been minutes shorter had I asked *where* the error
was before asking which constant caused it.

## That cure did not scale

In the first four minutes of `underfold`, 1,779 closures were promoted, 1,524 of them within 75 poses of a path's
start: early on, starts are much of what there is to close against. Their 3,264 short pieces and the closures
were a quarter of the flooded bytes, and can't be folded, so one solve took 0.6 to 0.8 s.

| near the pose that opens a path (16 robots, 100 s, two seeds) | shared poses | piece bytes | worst |
| --- | --- | --- | --- |
| promote | 113, 63 | 29.5, 22.0 kB | 0.98, 0.84 mm |
| pull, and the pose's owner publishes the reaction (tolerance 0.03 sigma) | 16, 16 | 17.2, 16.6 kB | 1.26, 2.93 mm |

A tolerance of 0.006 brought the second seed to 2.29 mm; it is now 0.01. I guessed that the rest was the prior's own
effect on the closure's residual, and left it, since 3 mm was within the budget. That was a mistake: the error has a
long tail, and 400 robots over 90 s were 22.9 mm off in three runs of three. The pose's owner now reads the prior's
force from its belief and adds it to the shifts, and the four worst of 22 seeds (20 robots) went from 4.7, 3.6, 3.3
and 2.6 mm to 1.1, 1.1, 1.2 and 0.9. That did nothing for the 400-robot case: 23.8 mm. The ten robots nearest the
worst landmark reproduce it (23.5 mm). Finer force tolerances change nothing, promoting near the prior gives 1.2 mm,
and so nearly does promoting where the ends yield by over 8%, not 15% (1.4 mm). I took the last. That only hid it:
[closure-ends.md](closure-ends.md) has the cause, and the design that replaced reactions.

The reaction was a separate record, so a split could part it from its closure. It was used only in fleets of 40 or
more, which the fault search never reached.

## A pull needs no global solve

At first a closure waited for a belief that held its landmarks, which meant a solve every 10 s: 34% of a robot's
CPU at 400 robots. But the gradient depends only on the local shape. Where both ends lean on the same landmarks,
the owner's own window is shape enough, and the next review corrects it (05e09c5). I also sent the landmarks'
positions with each pull, until I noticed that a linear cost has no linearisation point: 20 of 45 bytes (8a6f53a).

## A floppy map can't be pulled

In the straight tunnel, pulls left 18 to 44 mm where promotion left 1 to 3. I first promoted the runs whose pull
moved the map furthest. That took 85% of the closures and still left 20 mm on two seeds of six: a pull is the small
difference of two large forces, and its error goes with those, not with the difference. What predicts it is how far
the map swings when the stretch bends by one sigma. Promoting above 0.25 m leaves 0.4 to 2.0 mm (c796a5c).

## What the fault search found here

Of 2,000 schedules on c796a5c, two broke promise 2. In one, an owner lost power, forgot a force that it had sent,
and promoted the closure, so its peer bore it twice (2 mm). The peer now drops any force whose closure is live as a
record. The other needed no fault: a cached window kept its old end when the path grew (0.6 mm). That seed stopped
failing after an unrelated change, and only replaying it on the old commit showed that the bug was still there.
A second pass of 2,000 found one more: a refused force was not noted, so a restart forgot it while its owner was
cut off (2 mm).

The last independent check found eight closures out of the evidence for good. One end leaned on a landmark whose only
sighting was rejected afterwards, so its run's pull waited for ever. A review now promotes such a closure.
A later pass of 2,000 found that a full disk could lose one end's note and keep its closure's (1 mm). The tag `v1`
(7d5255d) has that fix, and is the commit against which later speed is measured.

## Still open: a force that only an absent owner can restore

Search seed 189 (3D, a lasting split) leaves one pose 1.9 mm and 1.04 mrad off. Robot 0 has pulled two closures on robot 1's
poses 165 and 172, and their record is in robot 1's evidence. Robot 1 then gets an old disk, and has neither force. A pull's
record names no peer and no pose, so it can't even tell that they are missing.

That looked like the whole cause, but shrinking drops the old disk and still fails (1.07 mrad). Robot 1 promotes its own crowd of
closures, which robot 0 never hears of, and so pins its pose 171. It describes both ends anew, given the pins. Most of each force
should now reach the map through a pin, in a revision of robot 0's record, which never comes. As an experiment I kept the old
ends, and that shrunk schedule ended 0.27 mrad off.

I have not adopted that. An old end is right where the new pin is slack, as here, where its closure waits for robot 0. It would be
wrong where a prior or a tight closure holds the pin, and it does nothing for lost notes. A full cure needs the far pose and its
force in the flooded record, which pulls were designed to avoid, and the pose's owner to load the pin with what the record doesn't.

## A review that spared too much

To save CPU after the stop, a review skipped any piece whose bend swings the map by too little to matter. That was
measured on generated mines, with about one piece to a stretch. Running the public sets again showed `dlr` 22 mm off with
every robot settled. Its stretches are cut into dozens of short pieces, each spared by itself. Turning the review's two
shortcuts off in turn named the one. Its limit now falls with the pieces in a stretch and with the noise scale, and
`dlr` ends 0.4 to 2.2 mm off with 5, 7 and 9 robots. No test had run that set, and one now does.
