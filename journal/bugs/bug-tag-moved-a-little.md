# W19: a tag that moved 5 to 15 cm bent the map

**Found by** the maps' tester, a model.

**How it showed.** A tag that was knocked 15 cm aside was disputed, but part of the second pass was believed at the old place, and the map was bent by 17 cm.
Smaller moves were not disputed.

**Wrong guess.** The tester blamed the test before a term joins a sum. But the owner's screening had kept every such piece raw, at strains of 119 to 20,000.

**Causes.** The judge's test that two tracks are one place had a sigma of 1 cm and bore a χ² of 100, so no move under 10 cm could fail it, however sharp
the sensor. And each piece was tested alone, with that allowance, even when others had shown the tag to be in two places.

**Fix.** The sigma is 3 mm. Once a landmark is known to be in two places, each piece that holds it is tested at the plain gate. In the tester's mine, moves
of 5, 10 and 15 cm are disputed and bend the map by 0.2 mm at most.

A piece with only five far sightings of the moved tag fitted both places, stayed at the old one, and bent a straight tunnel by 28 mm. Such a piece now
goes to the place that it fits better (`better_placed` in `outliers/hypotheses/suspects.py`).

**Open in part.** [Small moves](../small-moves.md) has what was mended later, and what is left.

**Cost.** One more pass of the selection, where a tag is in two places.

**Tests.** `tests/engines/clustered/fleet/test_small_moves.py`.
