# Ties that were lost in silence

**Problem.** After [the one cost](one-cost.md), a true measurement could still be rejected with no conflict, though a rival with as few mistakes would have kept it. Each case was a price that lumped a common
mistake with a rare one, or a rival that nobody proposed. No judge was added. [A later entry](ties-that-no-contest-saw.md) mends the slide, the hinges and the sparse spins that are left below.

## Tags against anchors

A tag cost 0.65 gates less than an anchor, so that everyday misreadings would put no prior in doubt. But a misreading lies at another tag's spot, and a moved tag seldom lands where a test passes.
The prices still choose the means. For a *tie*, any other lone sighting, and a track that passes a real test, now counts as much as an anchor (`cost.benefit`).

| mine of `tests/outliers/worlds.py` | miss, in sigmas | cause | cure |
| --- | --- | --- | --- |
| 2D 1003 and 3D 3, a false prior | 14 and 41 → 0.1 and 1.2 | its one witness was priced as misread | the above |
| 2D 28, a false step | 20 → 1.9 | its witness lay 17 cm from a tag that the same look had placed | two ids in one look are two tags, as in screening |
| 3D 15, a false prior | 11 → 2.1 | we had blamed drift's own score. But the tie was found, and dropped, since the step that came in left its frame in two | a step that comes in counts as a rival |
| 2D 38, two false surveys | 312 → 0.1 | the true survey was in a local frame, and disagreed with a hinge. Only what *failed* made proposals | a proposer for the few anchors that place that hinge |

In 200 mines of each kind, those with a conflict went from 28 to 31 (a false survey), 32 to 38 (a prior), 40 to 43 (a step) and 3 to 7 (a sighting, which there lies anywhere). Runs and moves stayed at 1. CPU did not rise: 70 s for 76.

- We first gave it at any distance. One junk sighting with a wrong id then blurred two robots' maps by 480 m. A wrong id is seldom that of a tag nearby, so it now takes a gap of under 10 m.
  A prior that is further off, against one lone sighting, has the data of that junk. It is believed, with a `protection_m` of null.
- Before that we gave the benefit only to what passes a test. That mended neither prior, since without them their witnesses are hinges.
- **Two false surveys still lose a true claim in 18 of 200 mines** (19 before). In most of those that we looked at, the answer has fewer mistakes than the truth, so it is that of a twin mine in which it is right.
  In all 18, every tag is within its `protection_m` and 6 sigma.

**On 1,800 mines that we had not looked at, the gain is small.** Of the 1,200 with one mistake, 3 lost a true claim in silence before, and 2 do now; of the 600 with two, 24 before and after. CPU was 90 to 99 s for 91.
Both that are left (3D 5092, a survey, and 5040, a prior) are among hinges, and within their `protection_m`. The first is an expected failure. That run also showed a regression of ours, since mended: a false step no longer gave way
if one of its rivals was a survey in a local frame (3D 5003, 1,125 sigma).

## Slips and lifts

Any stretch that moved cost two surveys, since at the price of one every false survey beyond it was a conflict. But wheels slip *along their path*. That is one free number for six, and most false surveys don't fit it.
A stretch that mends its opponents by its length alone now costs one mistake. Closures are left out of this, since false runs lie along tunnels.

| 6 drives each, 2D and 3D, of 8 to 40 false steps with no tag in view | now |
| --- | --- |
| half speed, or spinning, against one survey | all 12 are a conflict, within 3.4 sigma (134 before, in silence) |
| the same against two | all 12 keep both surveys |
| sound wheels, and a survey 3 m off in any direction | 1 of 6 is a conflict |
| sound wheels, and a survey 3 m off along the path | all 6 are. These are the data of a slip, so the audit now allows that cover. Before, it failed one twin for a miss and the other for the width |
| a slide to the side, against one survey | **still silent**, by 11 to 32 sigma. Any false survey has such data. Two surveys lose too, but are covered |

What failed on the way:

- With no bound on a slip, every direction is that of some stretch on a ring, and a survey 42 m off became a slip in 4 m of path. A slip is now at most twice its stretch.
- Where a tag is seen only singly, its survey holds it and the sightings fail. They were one tag, which proposed nothing: 2 of 3 drives in space missed by 133 and 224 sigma.
- In space two surveys leave a roll open, so the slip would have left a frame in two, and lost. It may now, if it saves a whole mistake. At first that let a trusted sighting, 1,800 sigma off, escape its test
  in a frame of its own. So most of its opponents must come in too.
- Where a rejected step parted two frames, the unseen poses before it had no cover (271 sigma). Their owner now takes the gap from the tag that came back into view.

A lift is likewise one number: straight up or down. Closures that fit that are heard however many false runs there are. In the plane there are no lifts, and the old rule stays.

## Wheels that spin smoothly, among tags

Screening's gate is a χ² of about 100, for a whole step and for real sensors' tails. Wheels that spun for 15 cm had less, and left poses 7 sigma off. A spin is one number too, so its gate can be 37 at a false alarm in 10⁹ steps.

| 12 drives each, 2D and 3D, at 5 cm a step | worst pose, in sigmas | with the test, before its last two rules |
| --- | --- | --- |
| 10 cm | 4.3 to 5.9 | 3.1 to 5.6; 3 are caught |
| 15 cm | 5.9 to 7.6 | 2.9 to 4.9 |
| 20 cm | 3.0 to 8.3 | 3.0 to 7.0 |

A fit blames only a spin's middle, so one more step goes on each side. The 7.0 is not mended by that: the wide gate rejects one step of four there, and the rest stay.
The test costs 0.5% of an owner's CPU, and never fired in 254 pieces of `underfold`.

On MRCLAM it first rejected 82 steps in ten places, which the truth shows to be only 1 to 5 cm off. Asking that the sightings be quiet afterwards removed none of those.
Most had poses with no sighting, which would have lost their frame. So each pose within must see two tags, and **where sightings are sparser a small spin is still kept**.
Widening the poses instead was not built: a snapshot and a planner's query fit different windows, and would disagree about when to do it.

## Search seeds

| seed | miss | cause | cure |
| --- | --- | --- | --- |
| 9105436 | 164 sigma | no moved tag at all. A path of 11 poses had short tracks, so nobody looked for misreadings, and one alone placed a tag | always look |
| 9201057 | 1,190 | two ids were misread in one look, one of them *as* the other's host. So the host seemed to be read too | that reading must be at the host's spot |
| 9200823 | 33 | a moved tag kept its distance from the only other across four doubtful steps, and a step took the blame. The tags beyond a failed step were doubted only if a piece came next | steps that are in count as path |
| 9300745 | 0.29 of the batch's sigma | a misreading at a path's last pose was a hinge to its tag's true frame. The cost counted it as a mistake, but it was used | it is rejected, as it was for a surveyed tag |
| 9302211 | 327 mm from the batch | a small sum kept its distance from a moved tag's other place, and swung there. That broke a second tag, for the price of a second track of the first | a moved tag is one mistake, and each further track one gate. Its loose tracks are challenged like anchors |
