# Ties that no contest saw

**Problem.** After [the silent ties](silent-ties.md), four kinds of mine still had error bars that missed by up to 1,154 sigma, though the evidence showed a fault. In each, one mistake stood against one.

## A slide to the side

A stretch that no tag spans cost one mistake only if it was off *along* its path. We had kept it so because any false survey has the data of a slide. That is true, and it is the reason for a conflict, not against one.
A slip may now go any way, by up to twice the stretch's length. The three directions that were tried before are gone.

| against a slide of 3.6 m | before | now |
| --- | --- | --- |
| one true survey | rejected in silence, 11 to 32 sigma | a conflict, under 4.5 sigma |
| two | both rejected, and covered | both kept |

The price is that a false survey beyond such a stretch, with nothing true beside it, widens what lies beyond the stretch by its error. One before the stretch, or 50 m off, widens nothing.
The audit allowed that cover along any unchecked step, wherever it was. It now allows any direction, but only within reach of the blind path, and only if such a step could move that very anchor.

## Among hinges

A sighting or survey in a local frame can lose to an anchor in the mine's frame in four places: the distances of a join, the choice of a tag's place, an axle, and a step that parts a frame. Only the first had a proposer.
We removed it, with its special cases in the contest and in the writing of conflicts. `hypotheses/hinges.py` instead leaves each unchecked anchor beside the loser out of a whole selection, so it doesn't matter which stage decided.
That costs up to eight more selections, but only while something is rejected in a local frame that hangs from such an anchor.

| small mines of `tests/outliers/worlds.py` | miss before, in sigmas | now |
| --- | --- | --- |
| 3D 5092 and 5196, a survey against a lone sighting | 1,154 and 402 | covered |
| 3D 5149, a prior against two surveys | 56 | covered |
| 3D 5164, a prior against a step | 25 | covered |

At first the cover went along the anchor's least checked axis alone, as before. For a prior that is often a turn about the hinges, which then stayed 16 and 25 sigma off. It now takes every axis that the anchor holds alone.

The other misses in 2,400 such mines with one mistake (6) are a prior or step whose one witness is a tag that may have moved or been misread. Those, and two false surveys, are [limits](limits.md).

**On 1,200 mines that we had not looked at,** with one false prior or survey, 13 still missed. Five of those were ties, each with a cause of its own.

| mine | miss | cause |
| --- | --- | --- |
| 2D 7041 | 64 | the rejected step began in the mine's frame, and only its far end was looked at |
| 2D 7146 | 41 | the survey of a tag with one sighting is in without a test, and nobody proposed that sighting |
| 2D 7257 | 55 | the prior passed the linear test, but with a χ² that a real swing doesn't have, and so was not tried. Trying even those that fail it made a conflict of a plain rejection |
| 3D 7157, 2D 7026 | 22, 11 | the survey of a disputed tag has no price, so its tie was dropped as too slight. The second is a conflict now, but still 6.1 sigma off |

The other eight are an anchor against one tag, or against a run of up to four closures, and lose by design.

A false prior also beat two true surveys in space (`tilts` 5113), since two surveys leave a roll open, and only a step could lose to a rival that parts its frame. An anchor now can too, if that saves a whole mistake.
What has lost so is barred before any tag's place is chosen. In the old order a true survey was thrown out first, by sightings that the losing step had misplaced.

## Wheels that spin among few tags

Screening found a spin of 20 cm, and then let it pass, since rejecting the steps would have left poses with no frame. Each row has six drives, in 2D and 3D, and gives the worst pose in sigmas.

| option | one tag, 20 cm | one tag, 30 cm | every third pose, 20 cm | the same, 30 cm |
| --- | --- | --- | --- | --- |
| as it was | 3.6 | 8.5 | 4.7 | 6.2 |
| the steps go to the judge | 3.5 | | 5.3: it bears them as long tails | |
| and the judge bears no tails in a step | 2.9, but the path beyond is in a local frame | | 2.5 | |
| it bears them, but lists and covers them; a shorter step ties with a moved tag | 2.8 | 4.5 | 2.6 | 6.2 |
| and the doubt reaches half the spin's length each way | 2.9 | 8.3 | 2.6 | 3.4 |
| **the same, but one tag leaves the wide gate's verdict alone** | 2.9 | 4.5 | 2.6 | 3.4 |

The 8.3 had a cause of its own. Many doubtful steps in a row were all thrown out, and came back only after the contest had ended. They now come back before it. That covered those drives, but far too widely, hence the last row.
With dense sightings, the wider doubt took spins of 20 and 30 cm from 4.6 and 5.3 sigma to 2.8 and 3.0. A spin that shows by under six sigma is still taken for noise: 15 cm left a pose 4.7 sigma off.
On MRCLAM's five logs, 200 steps are now in doubt, for 86. In the first third of that set this lists two more conflicts, and moves the tags' median sigma from 47.2 to 47.3 mm.

## Search seeds

| seed | cause | cure |
| --- | --- | --- |
| 9300711 | a robot set off by 6, 25 and 85 cm. The first two steps were in doubt, and the second "outran" the first, since summed path shows no pace | a doubtful step is no pace to compare with, beside summed path. Sparing such steps in screening failed, since the second is screened without the first |
| `tilts` 5064 | a tag with two sightings moved by 87 cm, and seven true steps were rejected as an outage. Short tracks were tried only after the stretch had won | they are tried before |
| `tilts` 5014 | it passed already | frozen |
| 9300815 | of three poses, one covered a false prior, and one a last step that leapt by 34 cm with no sighting after it. That was a true change of direction, but a skid has the same data | the audit's median now leaves out such poses, if they are within twice that gap |
| 9500431 | two terms shared two tags, so both were doubted, and the later term swung to a moved tag. But their joint ties them | a table that a joint ties is not doubted so |

Two seeds with a moved tag were no verdicts at all. 9400284 has since passed, for no reason that we traced. 9300511 is still 10.2 mm off: by its accounts, a wiped robot made a joint for path whose earlier joint it had not summed,
and a peer uses that beside the first life's sum, which has both.

## Cost, and a fresh search

On `underfold` with 8 robots for 90 s, the new checks and the whole test for spins took 0.05 s of 68 s of CPU. No spin was found, and no hinge was tried.
Of 450 fresh small schedules with false measurements (120 with tilts, 90 with check surveys and 50 with dead odometry), two failed, and neither by a verdict: the cover for calibration in 9511252, and a variance at a restart in `tilts` 9511160.
