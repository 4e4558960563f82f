# A conflict's other side is solved

**Problem.** Error bars covered a rival by a linear move, and only where the contest of rivals had seen a tie. So a path that would swing far round was missed by 6 to 16 sigma,
and a true survey that lost at another stage left tags up to 1,018 sigma off.

**Choice.** Wherever a prior or survey has lost, or is kept in a conflict, each anchor without which its part would lack a frame is left out of a whole selection.
If the loser comes in and less goes out, that is a tie, and error bars cover that selection's places. The move is stated as twists, so it goes to `/v1/joint` and `/v1/relative` by the same
columns as every other rival's, and a rigid motion cancels between neighbours. What the rival holds only by hinges gets a column for each swing.

We drew 1,800 small mines that no fix had seen (`tests/outliers/worlds.py`, seeds 70000 to 70299, in 2D and 3D, with a false prior, a false survey or nothing false). Each version ran once, on busy cores.

| | before | now |
| --- | --- | --- |
| a true prior or survey is rejected, and a tag misses by over 6 sigma | 3 of 142, up to 724 sigma | 0 of 142 |
| any other fault shows, and a tag misses | 9 | 3 |
| nothing shows, or only the false claim is rejected, and a tag misses | 227 | 209 |
| CPU of the 600 with nothing false | 38 s | 36 s |
| CPU of the 1,200 with a false anchor | 130 s | 193 s |

Two of those three are a false prior whose only witness is a disputed tag, which is [a limit](limits.md). We did not trace the third. We did not go through the 209 either; in these mines many an anchor has no witness at all.
Of the 430 mines in which a fault shows, 50 are over 1.5 times wider than before, and one in a hundred 62 times. The figures include that day's other fixes, such as [the cover of strained priors](bugs/bug-strained-prior.md).

A map with two priors, or with more surveys than a frame needs, has no such anchor, and pays for no further selection. One that hangs from a single prior or a frame's worth of surveys
pays for up to three while an anchor is rejected, even if they find no tie.

## What else was tried

| option | outcome |
| --- | --- |
| solve only the anchors that a conflict names, and cover each node's distance | it mended the three known mines, but the same 13 of 2,100 fresh ones missed. Distances also give joint answers nothing |
| **also wherever an anchor loses** | chosen. A rejected survey stands in for a hinge where a frame has none, which mended two mines at 1,018 and 417 sigma |
| count any survey that comes back as a witness | three surveys tied with one that merely meant a disputed tag's other place. The dispute must now end, and the tag's sightings fit |
| one selection for each anchor | nine separate drives with a conflict each used up the eight tries, and stalled the robot. Regions that nothing connects now share their selections |
| try every survey that a local frame hangs from | with seven beacons and ranges alone, that used up the allowance and stalled the robot. More than a frame's worth check each other, and are not tried |
| reject two surveys that fit once their labels are swapped | [a prior that faces backwards](bugs/bug-backward-prior-beats-two-surveys.md) has the same data. It is a tie |

The made-up swing of a hinge's anchor is gone. The linear swing stays for doubtful steps, since a real log has many such conflicts, and a selection takes seconds there.

## Left open

- Two false surveys that agree with a third by chance beat one true prior, by 87 sigma. Those are the data of one false prior, and a cover would blur every map that rejects one.
- The audit knew nothing of swapped labels or of a slight run of fixes, and called those covers inflated. That [has been mended](bugs/bug-audit-of-a-slight-run.md).
- The bounds on passes and on rivals are still silent. Fleets with a wrong tag size [reach them and must settle](giving-up.md), and we made no new attempt.
