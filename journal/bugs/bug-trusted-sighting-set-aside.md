# A trusted sighting was rejected

**Found by** the fixer of the evidence, a model, after path with a badly fitting tag began to go to the judge as single sightings.

**How it showed.** A trusted sighting that hundreds of others contradicted was listed as rejected.

**Cause.** Where no piece holds a tag, its places are weighed by their sightings, and the loser's go out. Only trusted pieces had a weight that always won.

**Fix.** A place with a trusted sighting wins too, and two such places are one (`outliers/hypotheses/resolution.py`).

**Cost.** None measured.

**Test.** `test_a_trusted_sighting_stays_though_all_the_others_of_its_tag_disagree`, in `tests/engines/clustered/fleet/test_small_moves.py`.
