# Seed 5335: a wrong survey of a tag that nobody has sighted (no fix is possible)

**Found by** the fault search. The tag is given at its surveyed place, 462 sigma from the truth.

Take the same mine, and hang that tag where the survey says, out of every robot's view. Every log and message is the same to the byte, so every answer is too. There the
survey is true: the map must have the tag, near the batch solution, with error bars that aren't inflated. Here those error bars miss. No answer suits both.

Leaving out or widening every tag that is surveyed and not yet sighted would pass this seed by failing each mine with true surveys. Once sightings contradict the survey, it is rejected.

**Closed** as [a limit](../limits.md). A planner's [`protection_m`](../protection-levels.md) is null for that tag. Seed 4400022 is the same case: no piece, sum or sighting names its tag 3.

**Test.** `test_each_tag_that_it_misplaces_is_said_to_have_no_bound`.
