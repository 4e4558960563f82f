# One tag in two places

## The problem

In the fault search, 18 of 300 schedules with slips, a moved tag or twin tags broke a promise, and most other kinds of mine
almost none. Robots said "settled" while centimetres or metres off, and sigmas were down to 0.3 of the batch's.

A table names landmarks by id, so it has one place for each. Only between tables can the judge tell two places apart, and a
sum can't be taken back. Listing each failure's claims beside the truth showed three ways to lose the distinction, and two
faults in screening.

## 1. Two places were added into one table

An owner tested its piece against the sums that it held. That misses a race: another robot's term, from before the move,
reaches the custodian first.

| option | outcome |
| --- | --- |
| rename the tag inside the sum | Not built. The owner's later joints and conditionals would have to learn the new name. |
| the custodian puts the term into another sum | Not built. A term with needs would land on a boundary side, which the judge never tests. |
| the custodian refuses, and the owner floods the term | Not built. Every later term needs that one, so the rest of the path would be flooded too. |
| the custodian refuses, and the owner issues the path again, raw | Chosen. It is the way that lost terms already take, and costs about 7 s. |

The test asks both tables for the same lengths and angles, and frees one landmark at a time (`sums/discord.py`). In five
clean mines, 2,055 comparisons reached a χ² of 9.6, against a gate of 41, at about 0.5 ms each.

Three more holes showed one by one:

- **Two shared tags prove nothing.** A move across the line between them keeps their distance (χ² 11 and 13 for a metre),
  and the rest swings about them. A term now joins a sum only if they share more than a frame's worth.
- **A hinge between two bodies of one sum** joined twins 170 m apart. The joint that showed it came after the piece.
- **A belief added a flooded term to every table that shared a landmark with it,** and so joined twins that the sums had
  kept apart. It is now added only to the tables that it needs.

## 2. A borrower was given the wrong place

A joint, a closure's term or a conditional names a tag without holding it.

- Each losing sum had a private variable of its own, so a joint between two of them could mean only one. The losers at one
  place now share it, and `anonymous_tracks` says so.
- A conditional took the place of whichever sum shared most tags with it (222 mm off). After a solve it now takes the place
  whose distances it was made with. Tightening the first guess instead would have changed every clean belief.
- A term that only amends has sightings of its own, which were not listed as anonymous (12 m off).
- Borrowers rest on summed path, so a place that only raw pieces hold is never theirs. That settles most terms with η alone,
  which have no shape to go by.
- One boundary side can have joints at both twins. Its rows are then parted.

## 3. Matching presumed too much

One pair of tags that kept its distance by chance made two places one track, and the score tests, which free one end at a
time, then blamed the wrong sum. A landmark that any simplex shows to have moved is now matched by none. Suspects are no
longer carried from one belief to the next, since the blame depended on the order of arrival.

A closure between two passes with a moved tag in their common frame failed its gate: 8 true ones in one run. Clean paths
give that frame the same shape to 1 cm, and these differed by 0.4 to 0.7 m, so such a closure is promoted.

## 4. Screening decided what one path can't

- Of twins in view together it rejected the rarer side, differently in each piece, and no other robot could dispute the
  tag. Both sides now go to the judge as single sightings, and ten that agree dispute a tag. On summed path they took a
  conditional for each pose, so that path stays raw.
- When a step and one sighting explained a fault equally well, it rejected the sighting and summed the slip.

## A wrong guess: that slips were missed

Most slips in sums had been found and rejected. The record that said so was lost in a crash, and the step was issued again
as a piece with no sighting of its own, which skipped the screening. One condition cured six of the failing seeds.

## Smaller faults that the next seeds showed

- The surest sighting of a landmark that no piece holds is in untested. In a warm start it was a twin's, the others were in
  by history, and its path bent by 9 m. That now goes cold.
- Two frames that disagree on their hinges each kept a copy, though the evidence made them one (58 mm off).
- A disputed tag's wide ellipse counted as floppy ground, so that all path within 300 m stayed raw.
- The search for a slip began at the most strained steps, which with one tag in view were ten steps away.

## Result

| fresh schedules | failed |
| --- | --- |
| 300 with slips, a moved tag or twins, before | 18 |
| 705 with false measurements of all six kinds, after the faults numbered above | 7, of which 3 were of lost disks or closures |
| 708 more, after the smaller faults | 8. Two were then fixed: a backlog's terms made one table, and a twin passed for the tag beside it |

## What is still wrong

- A wrong survey that a wide gate admits can get a true tag's sums parted (`driftmap search --seed 122159`).
- A sum of two tags, one of which has moved across the line between them, can get the wrong tags disputed (seed 231470).
- A slip before a robot's first sighting can't be told from a wrong prior. The prior is rejected, and no conflict is listed.
- A robot that stands between twin tags floods every sighting of them.
- If an owner dies with a flooded term that clashes with a sum, beliefs keep both at one place.
