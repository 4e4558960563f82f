# After an upgrade, the same drawing was another mine, and `--from` poured it into the map

**Found by** a tester of the operator's tools, a model: 3 of 12 drawings with loose junctions. Paths ended 25 m off, in the stored map.

**Cause.** Release 0.4.0 [joins lines otherwise](bug-loose-junctions.md), which moves the tags. The check of the mine made the old day again with today's generator, and so compared today with today.

**Fix.** A day of another release counts only if the logs bear it out, as a data set's did already. Otherwise its tags are today's if the logs end on nearly the same sightings
(0.2.0 projected degrees some millimetres differently), or else those in its `truth.json`. With neither, a scenario is refused. No robot is fed such a day again, and exports leave out its tunnels.

**What failed.** With no truth, the distances between tags did not show the change: they are allowed a metre.

**Tests.** The two on a drawing in `tests/fleet/test_later_days.py`. **Cost.** Such a fleet can't go on with that scenario, unless the old release converts its days to recordings.

**Since then** such a fleet goes on if its truth is on record, since a drawn mine [keeps the tags that it has](../drawn-mines.md).
