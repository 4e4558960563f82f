# T3: two robots need a minute after four hours apart. Open

**Found by** the stress tester, a model.

**Cause.** Each of 11,900 closures that waited costs an ask, an answer and its share of a fit, and no answer is used until all have come. In virtual time, after 40 minutes apart, seven tenths of the CPU
went to the closures, and one tenth to conditionals.

**Tried.** Leaving conditionals alone until the closures are agreed, since the tester had put half of the time down to them. One run, on shared cores: 38 s of CPU in place of 43, and settled after 59 s, as before. It was taken out again.

**Next.** Answers could be used cluster by cluster, so that the two robots work at the same time. Only agreeing a whole stretch in one letter would make the time follow the map.

**Test.** `test_the_letters_after_a_time_apart_follow_the_map_and_not_that_time` in `tests/engines/clustered/fleet/test_settled.py`, an expected failure.
