# Breaking the verdicts

**Problem.** [The one cost](one-cost.md), [verdicts without history](verdicts-without-history.md), [false stretches of odometry](false-odometry.md) and
[naming a wrong tag size](noisy-robots.md) were each tested on inputs made to show their fault. Each adds an explanation, and so a new way to accuse sound data.
We compared them with f84919f on other inputs, by the truth.

## What was run

| input | result |
| --- | --- |
| 275 drives in virtual time (213 of them on f84919f too): 2D and 3D, 2 or 3 robots, 120 to 700 m, lines and rings; dense, sparse, gappy or no tags; stops, biased gyros and wheels, long tails, false surveys, fixes and closures, misread, moved and knocked tags, boards of tags, a late or badly mounted camera | all settled, and all robots of a drive had one map, to 0.5 mm. Three regressions, below |
| 400 small mines of `tests/outliers/worlds.py` with at most one mistake | none lost a true claim that f84919f kept. Five of 80 with a false survey list a new conflict, with error bars 2 to 14 times as wide |
| nine public pose graphs as they are | the same verdicts. The MIT tunnels took 10.6 s for 2.0 |
| five public pose graphs with 10 to 70% false closures | the worst regression, below |
| MRCLAM's set 7 | two regressions, below |

Our own drives found the least. Real files, and real files spoiled, found the most: their steps are loose, their robots stop, and their cameras are bent.

## Regressions, and their cures

| input | f84919f | with the new verdicts | cause | cure |
| --- | --- | --- | --- | --- |
| `intel` with 30% and 70% false closures | no conflict; 0.3 and 1.2 s | 4 and 49 conflicts; 5 and 24 s | any stride under three sigma was a *stand*, and any number of stands cost one price | a stand creeps under 2 cm a step, and each place costs a price |
| `MIT` and `CSAIL`, half false | 1 and 4 kept | 12 and 15 kept, and true steps cut | the same | the same |
| `kitti_05`, 30% false | no conflict | one | the car does stop, and one of the false runs passes the stop | a run is a witness only if it is over twice any that stays false |
| one false fix of 14 m on a robot that parks unseen | rejected; sigma 6 cm | believed, and two true steps cut; sigma up to 14 m | down at one stop and up at another cost less than one fix | stops apart cost two mistakes, and one measurement cuts one stand at most |
| MRCLAM at 100 s | 0.2 s a belief | 180 stands in conflict; 3.4 s | where sightings come singly, every step is a bare piece, though tags span it | a step within a track of lone sightings is no stretch: 10 stands, and 0.7 s |
| the same | 5 rejected | 417: all of robot 4's sightings | its spans are 7% long, which is 1.6 of its stated sigmas | a size is wrong only from 3 sigmas: 8 rejected |
| the same at 150 s, after that cure | 14 rejected at 200 s | 341: robot 1's spans are 15% short, or 3.02 sigmas | these ranges bend with the bearing, so every robot's spans are about 6% off, by where it stands | it must also err four times as much as the others do |
| an honest camera with 30 cm of noise, before boards of tags 10 to 20 cm apart | nothing rejected | named, and all its sightings rejected, in 4 of 16 drives | noise only lengthens a short span | a span counts if it is ten sigmas long |
| search seed 9103965 | right | a true survey rejected, and its tag 162 m off | five agreeing sightings had become a track, but all misreadings of one tag agree | at another tag's spot it takes ten again |
| 9104128 | right | error bars 625 times too wide | a twin's track and its lone sightings were two mistakes, which outweigh a prior | a sighting of a tag in two places has no price |
| 9104365 | | 2.3 times too wide | a step between two sums had no neighbour to show that it is smooth | the pins' mean motion serves |

Two more went to [the stretches' own entry](false-odometry.md): another robot's stop that gave way by 800 m, and the time on the MIT tunnels.

**MRCLAM is still dearer.** Its first 300 s take 180 s of CPU in virtual time, for 57 at f84919f (one run each, on busy cores); we ran no further than 325 s. Nobody is named any more.
Every belief is cold, and one conflict stays: robots 2 and 4 say that they stand, unseen, where the rest would move them by about 35 cm. It widens the tags' error bars by 2%, and its trial takes a belief from 1.2 to 2.9 s.

### Options for the pose graphs

On 24 spoiled graphs, each on top of the last:

| change | graphs with a conflict | false closures kept beyond f84919f's |
| --- | --- | --- |
| stands creep, and each place has a price | 1 | none |
| **a run must be over twice any that nothing explains** | 0 | none |
| instead, it must outnumber all failed closures that nothing explains | 0 | none |

The last would lose a real lift, with 9 true closures beyond it, to 10 scattered false ones, so we took the milder rule. It still loses such a lift to a false run of five.

- We first measured a stand against its robot's usual pace. That gave the same figures, but the pace comes from raw path, and once the rest is summed the stand may be all there is.
- We first charged a gate more for a second stand at one place. The false fix then lost, but its conflict left error bars of 3.8 m for 7 cm.

## Left open

The false priors, the step and the two surveys have [since been mended](silent-ties.md).

Each has an expected failure, in `tests/outliers/test_silent_losses.py`, `test_unnamed_tag_sizes.py` and `tests/formats/test_lone_wrong_ids.py`.

| fault | miss, in sigmas |
| --- | --- |
| a false prior against one lone sighting | 14 and 41, as at f84919f |
| a false prior that drift explains by its own score | 11; 15 at f84919f |
| a false step whose one witness lies at another tag's spot | 20, as at f84919f |
| two false surveys | 312 |
| one of two robots without tags has wheels 1% too big | 9; 8 to 10 in our drives, in both releases |
| a tag size 10% off that shows in two spans; 2% off; 5% off and summed before the robots meet | 11; 22; 102 |
| a wrong id in a g2o file, with no track around it | it is trusted |

With no test: a camera that is one pose late puts its robot's poses 20 to 56 sigma off in both releases, mostly with a conflict that covers too little. Its data are those of a robot
that is one step behind, but for where it starts and stops.
