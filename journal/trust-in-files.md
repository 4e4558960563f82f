# What a reader trusts, where the file doesn't say

Three defaults gave wrong answers in silence. The public sets had to keep their results, and their streams are now as they were, number for number.

## A wrong landmark id

One misread id among 223 put tags 29 m off, since [sightings are trusted](trusted-sightings.md). The limit of 100 sigma on trust mends that file by itself, but not a misreading as the next tag, at 40 sigma.
So the reader compares each sighting with those of the five poses on either side, by dead reckoning.

| left to the robots' judges | Victoria Park: rejected, cost | DLR: rejected, cost |
| --- | --- | --- |
| none | 0, 3,092.06 | 0, 28,428.8 |
| one that lands on another id's sighting, or 8 sigma from its own | 7, 2,414.07 | 1, 28,428.8 |
| those, and any that no neighbour confirms | 26, 1,494.89 | 8, 26,772.3 |
| **one that interrupts a steady track of another id, or is 20 sigma from its own** | none is doubted | none is doubted |

We had guessed that Victoria Park's large residuals were long tails. About 20 of its sightings land within centimetres of another tree's, so they are very likely wrong associations. But its users
compare with the published optimum, and nothing in the file proves them wrong. Such weaker cases get a note that names `sightings=judged`. The limits were chosen with these two sets in view.

**A lone wrong id** has no track within five poses. The reader also reckons to the landmark's last and next sighting, however far. With the stated drift, Victoria Park had a dozen or more beyond 20 sigma,
up to 50, since its odometry is biased. Allowing every step three sigmas, all alike, its worst is 11. DLR has one at 25: it is 2.4 m from its tag's other two, and 26 sigma off in the published optimum.
That is worse than our own test's, so no rule could doubt the one and spare the other. Such a sighting kept its trust, and got a note with its line and `sightings=judged`.

That was wrong: the rest of the file tells them apart. Trust is there for real sensors' tails, and those show in tracks too, where no id is in question. A lone sighting now loses its trust from six sigma, unless as many tracked ones
are that far off. DLR has 5 such tails for 2 lone ones, and Victoria Park 3 for 1, so both keep every sighting's trust, by a thin margin. A file with no such tail also leaves to the robots what only another session can check.

## The only edge between two sessions

Every edge on no loop was trusted, as the odometry of a branch. A false closure between two sessions was then 20 m and 167 sigma off. Odometry leads forward to a pose that has no step yet, so
an edge of any other shape is a closure, and the sessions keep their own frames. Our first rule had no least length for a session. It split trees with shuffled ids, in which two or three ids follow each other by chance, so a session has four poses or more.
An edge forward to a session's first pose can't be told from odometry. It stays trusted, with a note.

## Rotation weights in 3D

g2o weighs a quaternion's vector part and GTSAM the rotation vector, under one tag, so sigmas were 0.54 of the right ones. A file with a 3D edge that only g2o knows is now read g2o's way, and one with
GTSAM's symbols that way. For the rest, taking g2o's way would change the published optima of five public sets, so they get a note. We did not guess from the residuals: those sets' fits run from 0.00005 to 1.

## Variants

76 other spellings of a drawing, two g2o files and a JSON scenario gave no crash and no silent misread. The 21 refusals each name the line or the feature.
