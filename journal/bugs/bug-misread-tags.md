# W3 and T1: misread tags folded the map, or passed for twins

**Found by** the maps' tester and the tester under stress, both models.

**How it showed.** One sighting with a far tag's id moved the map by 23 m, and left that tag disputed. Another was stated as used, and was not.
In the built-in `outliers`, poses ended 8 m off. At 1% misreads half of all pieces stayed raw, and a robot had 650 MB after 40 minutes.

**Causes.**

- A glimpse was believed if a sum *named* its tag. What a sum says about two far patches of itself has no information between them, so the
  test against it passed whatever the glimpse said.
- Only tags with one or two sightings in all were compared with the spots of tracked tags. Three misreadings with one id were a track.
- Three scattered visits to a second spot counted as a twin, which sends every sighting of that id to the judge.

**Fix.**

- `sensors/screening/misreads.py` compares every sighting with the spots of the tags around it, before any fit. It goes if another tag is seen there eight times as often.
- A sum vouches for a glimpse only if its message is rigid, and the fit then agrees. Otherwise the glimpse goes to the judge alone.
- A twin must be seen steadily.
- Tags that a sum names with η alone don't make up the number that a term must share with it. That had let one shared id hinge two far bodies in one sum.

The 8 m pose was not traced by itself: seeds 101, 103 and 136 all hold once no misreading reaches a piece.

**Cost.** A pass over each sighting's neighbours in every screening. Seed 136 has 20 raw records for 375, and sends 1.3 MB for 3.6.

**Tests.** `tests/engines/clustered/fleet/test_misreads.py`.
