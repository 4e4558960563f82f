# A newcomer gives a part of the map

**Found by** a tester, a model.

**How it showed.** Just after `driftmap add`, `/v1/map` answered 200 with 0 of 35 tags.

**Cause.** `homecoming` said "done" at the first greeting, unless peers knew an earlier life of that id.

**Fix.** A robot is "joining" until it has caught up. Callers for its whole map wait, for up to the 8 s of any start, and then get what it has.

**What failed.** The first fix refused the map after 4 s, as after a lost disk. On a busy machine a robot of a new fleet was still joining then, and the history checker caught four 503s that promise 5 forbids.

**Test.** `test_a_newcomer_gives_no_map_until_it_has_its_neighbours`, in `tests/engines/clustered/fleet/test_coming_back.py`.
