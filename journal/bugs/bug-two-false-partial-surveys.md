# Two false partial surveys were both believed, with no conflict

**Found by** a tester, a model, with the unchanged programs.

**How it showed.** Five surveys each gave one axis, and two were 8 m off. The path stayed in a local frame, no survey was rejected, and no conflict was listed. Two tags were in `"mine"`, 1,500 sigma from the truth.
Before [the search of placings](../partial-surveys.md), that drive rejected both false surveys and covered the rivals. Of 100 seeded mines in 2D with one or two false surveys, 11 that have two miss in this way. One of those was covered before.

**Cause.** In the plane, no axle tests the surveys of a map that stays in a local frame. So the selection that kept them all as hinges cost nothing, and beat every explanation that the search had found.

**Fix.** That selection no longer competes if it rejects fewer surveys than the search has shown to be false.

We drew 90 mines in the plane, with four to seven surveys of one axis. The 60 with one false survey or none had no miss, before or after. Of the 30 with two, 20 missed, and now 5 do.
Four of those have only four surveys, so that rejecting any one explains the rest.

**Two more causes,** both of ties that went uncovered.

| seed | off by | cause | fix |
| --- | --- | --- | --- |
| 26 | 149 sigma | As a rigid body, the map fitted all surveys but one, so no set of two was tried. The full solve then lost a second survey, and so tied with all those sets | If the full solves lose more surveys than the rigid search blamed, the sets of that size are tried too, as ties |
| 1127 | 1,607 sigma | The wrong explanation strained its surveys, which passed for noise of 3.6 times the variance. So its χ² of 37 counted as 10, and beat the truth's 29 | Placings are compared at one scale |

**A wrong guess.** At first those further sets could also win, and were tried even if the rigid search had blamed nothing. With a tag size 2% off, a rolled map with one "false" survey then beat the rest:
4 of 12 drives missed the truth and 5 stalled, where one had done each. Now they are only covered, and only if some survey must be false.

That one miss was older. The strain cost a true survey, and the other five allowed a placing that was 57 m off. So if owners are sure of an error, and the shape fits all the surveys as a rigid body,
that placing is a covered conflict. It went from 399 sigma to 1.4, and none of 12 fresh drives missed. The true surveys are still rejected.

Of 150 fresh mines with two false surveys (seeds 1001 to 1448, in threes), two with over four surveys still miss. In 1112 one mistake explains all five.
In 1229 three conflicts were listed, and none of them was the truth.

## The root: the plane had no axles

The first cause above said so, and its fix only worked round it. A map that stayed in a local frame kept each survey as a bare hinge, at the placeholder of 0 on the axis that it doesn't measure. That had three effects.

- Nothing tested those surveys against the map's shape.
- The tags' means were up to 54 m from the batch solution, along that axis.
- A rival's cover is worked out by hanging its frame on its hinges. On placeholders, it hung anywhere, and so missed the tag of a false survey.

Now a frame in the plane gets an axle too, if one of its surveys is partial, and the rule that barred the untested selection is deleted. These are 90 fresh mines, seeds 2000 to 2089.

| | before | now |
| --- | --- | --- |
| a mean is over 1 cm from the batch solution | 16 | 0 |
| a sigma is under the batch's | 2 | 0 |
| a tag is over 5 sigma from the truth | 7 | 2 |
| CPU, s | 52 | 74 |

Both that are left have two false surveys where one mistake explains all ([limits](../limits.md)): 2084 has four surveys, and in 2081 four of five fit by chance. Seed 1229 went from 1,524 sigma to 1.7, and seed 32 to 0.7.
Maps with a prior or whole surveys pay nothing. In 2035 the audit still calls a local frame unclaimed, as it did before, which is only cautious.

**Tests.** `test_two_false_partial_surveys_are_rejected_or_covered`, `test_and_so_are_two_among_a_few`, `test_and_two_among_five` and `test_tags_that_only_such_surveys`.
