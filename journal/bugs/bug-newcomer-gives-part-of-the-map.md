# A newcomer gives a part of the map

**Found by** a tester, a model.

**How it showed.** Just after `driftmap add`, `/v1/map` answered 200 with 0 of 35 tags.

**Cause.** `homecoming` said "done" at the first greeting, unless peers knew an earlier life of that id.

**Fix.** A robot is "joining" until it has caught up. Its callers wait for 4 s, and the whole map is then refused, as after a lost disk. Refusing at once would have hit every robot of a new fleet.

**Test.** `test_a_newcomer_gives_no_map_until_it_has_its_neighbours`, in `tests/engines/clustered/fleet/test_coming_back.py`.
