# One cost decides between rival explanations

**Problem.** After the growth, four judges each tried other explanations: votes across a cut, swaps of weak groups, contests between anchors, and a rule for a run against a survey. Each had its own score, tie and limit on tries.
Whatever fell between them was decided by which claim went in first, with no conflict listed. To measure that, `tests/outliers/worlds.py` draws small mines with one or two mistakes, of 0.1 to 3 m.
We count *silent losses*: a tag misses by over 6 sigma, though a true claim that was rejected, or a disputed tag, showed the fault.

**Choice.** An explanation costs its χ² plus a price for each mistake (`gating/cost.py`). Proposers only name what to leave out, and the rest is grown again (`hypotheses/rivals.py`). The cheapest wins, and anything within half a gate is a listed conflict.
The growth stays, since [GNC was far slower](outlier-judging.md).

| step, each on top of the last | silent losses in 1,400 mines with at most one mistake | in 800 with two |
| --- | --- | --- |
| the four judges | 22 | 63 |
| one cost, with every tie listed, and steps challenged like anchors | 7 | 42 |
| a trial's outcome is the cheaper of "without the group" and "after its retry"; a hinge is no mistake; the likeliest rival is tested from inside | 3 | 37 |
| a step is not barred where an anchor would do as well | 2 | 37 |
| **the end, on as many mines that we had not looked at** | **1, for 29 before** | **34, for 68** |

The two that remain of the first mines are false priors in space. One is contradicted by a single lone sighting, which is likelier misread. The other loses to the explanation by drift, which still has a score of its own. Of those with two mistakes we traced about ten: most had a second false anchor that nothing checks.
On 30 pose graphs, public or made up and with up to 90% false closures, the same numbers of closures are kept and lost, in the same time. Among four surveys nearly in line in space, 0 of 400 draws miss; 1 of 200 did.

## The prices

They are in gates of a whole pose, which is a χ² of 31 in the plane. We did not fit them. They are one solution of the orders that earlier faults demand.

| demand | so |
| --- | --- |
| two mistakes lose to one, whatever their χ² | a price is several gates. The gates still say what can be in together |
| a run of up to four closures loses to a prior with no conflict, or each false run would blur two young maps | an anchor is 6, and a run 3.5 + 3 × 0.5 |
| two closures far apart beat a survey, and so does a run of five | 2 × 3.5 is over 6.5 |
| one moved or misread tag puts no prior in question, but two tags do | a tag is 5.35 |
| a doubtful step ties with an anchor, and with a tag | a step is 5.7 |

The old rules had no such order: a run lost to a prior, a prior tied with a survey, and a survey lost to a run. What reconciles them is that a rival which would leave a frame in two is not adopted, but is listed and covered.
Only a step gives way to such a rival, and only if it loses by more than a tie.

## What failed

- **A price of one gate for everything** (on paper). A true run pays χ² for each of its closures, so noise would decide against a lone false one.
- **Runs told by node numbers.** A false run whose closures were five nodes apart was priced as four mistakes, and beat a true prior (search seed 9101926). Runs now go by place, within 10 m.
- **Excusing every hinge.** Three misread sightings looked like three witnesses against a prior, and error bars grew 1,200 times (9101897). One that lies at another tag's spot is now a mistake on both sides.
- **Every doubtful step against a tag.** An owner may doubt smooth steps only because a tag has moved (9102478: 27 times too wide). The tie now needs a step like its neighbours to explain the tag.
- **A step loses its tie with one survey.** That mended a slip, but a false survey then beat a true step in silence, by 700 sigma. The tie is now listed.
- **A proposer for joins that fail.** Three surveys nearly in line agree on their distances when one is off to the side, and then all failed together, and ended as hinges 55 cm from the batch. Trying each out by turns mended three but not four.
  The fault was in the growth, which now throws out only the worst of the points that hold a frame. The proposer went again.
- **24 tries, won or lost.** On MRCLAM's 20,000 lone sightings a belief took 26 s, of which 17 were tries. Wins are now free, lost tries are limited by the graph's size, and one that admits nothing skips its retry: 12 s.
- A trial used to leave its ejections and its discordant points behind when it was undone, so trying could exhaust a growth.

## The rarer verdicts

[The manual](../docs/false-measurements.md) has the common cases. A *hinge* is a set of shared landmarks that is too small to join two frames.

| case | outcome |
| --- | --- |
| a small slip that is unlike the steps on both sides | rejected, if a tag spans it |
| odometry that stands still, spins or slides for a stretch, with tags in view | every step of it is rejected. A pose within is placed by its sightings, or has a frame of its own |
| the same where no tag spans it, as in a lift, against surveys, closures, known tags or a loop | a conflict. Stretches that say the robot stood at one place are one mistake, and so is one that has slipped or slid by up to twice its length. Any other is two. Closures count only if they show a move straight up or down, or their run is over twice as long as any that is plainly false. If it loses, one step is rejected, and error bars cover every step that may as well be the false one, and that robot's other untested stands |
| agreeing closures against odometry that understates its noise, with no tags | a conflict. If they outweigh one mistake they are kept, and `noise_scale` widens |
| one prior, survey or doubtful step against another, also where the rest fit both | a conflict. In 3D, if too few surveys are left for a frame, both are rejected. One loses to two that agree, even if that leaves a local frame |
| a prior or survey against one lone sighting that is within 10 m of its tag, and at no other's spot | a conflict |
| a prior or survey against two lone sightings that agree, where over four are far from their tags | a conflict, since some two may agree by chance. The means follow the prior or survey |
| a doubtful step against one tag | a conflict, if a shorter step, or one like its neighbours, would fit that tag |
| one survey against one prior | a conflict, and error bars cover any swing about that tag |
| a tag that has moved, or whose id is used twice | `disputed`. The better supported place is given, and the map is not bent. A glimpse that was summed with the wrong place is moved by its receipt. A move of under about 1.5 sigmas of a sighting may not be seen. Its survey gives way to others or, if it fits both places, is a conflict |
| a survey with `"supersedes":true`, or a number | that tag's surveys with a lower number or none are rejected, unless it is rejected itself. Two that differ at one number are a conflict. If it fits just one of a tag's two places, the dispute ends, and the other's sightings are `anonymous` or rejected |
| a false track that is already in a sum | `anonymous`: it keeps a landmark of its own |
| many surveys or ranges against biased odometry | they are kept |
| an inclinometer that is askew from the start | its tilts are rejected if its robot's prior or other robots' tilts show it, which takes about three sigmas of one tilt. Otherwise they are believed until the robot turns |
| hinges that form a loop, as a ring of frames or in 3D tags or surveys in a line | they shape their frames as in the batch. A roll or a mirror image is left open, so the frames stay apart |
| scattered misread sightings of an id that has a survey | they give way to the survey |
| up to four closures between two frames | rejected, if as many others contradict them. Against one survey they are kept, as a conflict |
