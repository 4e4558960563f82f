# Four closures were lost after a wipe and an old disk

**Found by** the fault search (seed 9500083): once in about 450 schedules.

**How it showed.** A robot is wiped, shares its path again among strangers, and comes back on an empty disk that is not fed. When the groups meet, four closures that it had used leave the evidence.

**Cause.** The first life's sum ends at `seq` 256, and its raw path goes on from there. They displace the second life's term, which went on to 285, and whose conditionals need all of it summed. Only those had the four pins, and no log was left to make them from.

**Fix** (`bridges.py`). Given the pins on both sides, a pose depends only on the path between them, which both lives had. So a belief takes the second life's conditionals between two common pins, takes out what they say of the later pin, and puts in what the first life says of it.
In 2D and 3D the result is within 0.05 sigma, and 3% in information, of what the first life would have made.

**Wrong guess.** That the owner failed to remake them because its log was short. It was empty.

**What failed.** The first life's conditional was dropped as a relic once a bridge had taken its place, and the next choice had neither.

**Not chosen.** Using the second life's conditionals as they are. Near the sum's end they count the raw path twice.

**Cost.** Two small factorisations for each bridge, which are kept.

**Left.** It takes a common pin after the one that is wanted, and no pin of the first life's between the two. Of 200 aimed schedules, one lost a raw step and its pins that way (139, with long logs).

**Tests.** Case 9500083 of `tests/virtual/test_lost_disks.py`, and `tests/engines/clustered/fleet/test_bridges.py`.
