# The steps beside a slip are covered by solving with them freed

[One cover for all sensors](one-cover.md) has since replaced the owner's two fits. The judge's proposals among lone sightings remain.

## The problem

Screening and the judge reject as few steps as make the rest fit. Sightings tell only how far a robot went between two looks, so at one look a second, rejecting four steps of a
spin of fifty fits as well as rejecting all. With one late sighting, rejecting that sighting fits too. The other false steps stayed in, with their stated 2 mm.

Two covers were meant for this. `in_spins` guessed a spin's length from the pace, within 40 poses. `after_spins` counted the votes of sightings since a leap in pace, within 300 poses.
Four tests failed beside them, so I first drew the kind (`tests/verdicts/slipping.py`): 2D and 3D, 5 to 50 poses and 1 to 10 looks a second, looks that miss, sightings up to 1 s late,
and wheels that spin at once, spin smoothly, stick or give half, for 0.5 to 4 s.

| drives whose sightings show the slip by 0.5 m, with an answer over 6 sigma off | newest pose, as it shows | any pose in the end | `/v1/relative` | tags |
| --- | --- | --- | --- | --- |
| before: 77 of seeds 0 to 99, fed at their own pace | 12 | 40 | 38 | 0 |
| after: 73 of seeds 100 to 199, posted at once | 2 | 0 | 0 | 0 |

The rows differ in feeding, because the first took 18 CPU-minutes. The newest pose is asked for twice in the second, and every half second in the first.
I reran 26 drives of the first row's failures in the second way, and one still had a relative answer 11 sigma off.

The tags were never wrong. So the verdicts were good enough for the map, and only the owner's poses needed more.

## Options

| option | outcome |
| --- | --- |
| reject every step that may be false | on paper: each such pose is then in a frame of its own, so a vehicle loses its place in the mine for seconds, and the audit counts the true steps among them |
| mark them all as doubtful, for the judge | on paper: a spin over four looks costs four steps' prices, and loses to three moved tags. Every pose becomes a variable on every robot |
| enumerate the stretches with one offset, and cover those within the odds | on paper: the edges of a smooth spin have no one offset |
| **fit the path twice, as judged and with the suspect steps freed, and cover the difference** | the table above. It replaces both older covers |

## The rule

- A step is *blamed* if it is rejected or in a conflict, tags span it, and it doesn't leap out alone from its neighbours. So are the steps that lead to a rejected sighting at either end of its track,
  if wheels could be wrong by that much and the freed fit then takes the sighting in. A misread id fails one of those, and widens nothing.
- The steps on each side are *suspect* until one tag has been seen at both ends of a way of 20 sigmas of a range. That is in metres and looks, and not in steps.
- A suspect step may be wrong by as much as the longest step there, and all between two looks alike. So its variance grows with their number, and the result doesn't depend on the rate.
- The cover is the gap between the two fits, and what the freed fit has more of in variance. Both fits are of the log and the verdicts alone, so the cover is kept from belief to belief.

## Cost

A log with no verdict on its raw path costs nothing. A block with a blamed step costs two or three fits, once. Poses beside a slip have sigmas of 3 cm at ten looks a second, and 0.2 to 2 m at one or two.
A single slip no longer widens 80 poses to 1.2 m, as `in_spins` did in schedule 8700527.

## Where the owner can't test its steps

With a rough camera, or ranges alone, the owner's fit has few sightings or none, and the judge gets them one by one. It proposed only stretches that no tag spans. `hypotheses/slips.py` adds two proposals:

- a stand against which two tags speak, by their sightings on one side of it or by their surveys;
- a stretch whose shift would lower the χ² by more than chance does once in ten million, at the noise that the robot's other stretches then show.

The owner also leaves a leap to the judge unless its sightings *confirm* it. Before, it was enough that a tag spanned it.
Steps from one keyframe share their slips, so once one is rejected, the others are in a conflict unless they would fail with its error.

| small fleet | was | is |
| --- | --- | --- |
| 1044, a stand of 14 m among ranges | 242 sigma | under 5 |
| 2084, a stand within its cautious noise | 23 | 2.5 |
| 2103, a leap that a rough camera spans | 7.8 | 2.1 |
| 2143 and 3403, a slip in several steps from one keyframe | 30, 25 | 3.1 at most |
| 3265, a spin at one pose a second, of which each step seemed to leap out alone | 19 | 4.9 |
| 1025, a spin that no one sighting refutes | 6.2 | 2.1 |

## Left

- Stuck wheels among hundreds of ranges cost a second selection, of 2 to 3 s, in each solve. Small fleet 3284 went from 335 sigma to 2.6, but 3424 only from 313 to 8.2.
- With keyframe odometry the owner has no chain to fit, so only the judge's conflicts cover a spin.
  If all the steps from a keyframe are false, they outvote the true step into it, and that one pose is 27 sigma off.

Among ranges alone, one pose inside a refuted stand is still 8 sigma off (small fleet 3424). [A patch](refuted-looks.patch) brings it under 5, but has had only 39 related tests.
