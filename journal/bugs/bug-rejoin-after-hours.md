# T3: two robots need a minute after four hours apart. Open

**Found by** the stress tester, a model.

**Cause.** Each of 11,900 closures that waited costs an ask, an answer and its share of a fit, and no answer is used until all have come. In virtual time, after 40 minutes apart, seven tenths of the CPU
went to the closures, and one tenth to conditionals.

**Tried.** Leaving conditionals alone until the closures are agreed, since the tester had put half of the time down to them. One run, on shared cores: 38 s of CPU in place of 43, and settled after 59 s, as before. It was taken out again.

**The floor.** A second attempt watched the link as well. For 12,017 closures the robots sent 441 and 428 kB, which is 35 s at 100 kbps, and used 57 s of CPU each. They settled after 92 s,
on cores that they shared. Nothing was repeated: 36 bytes a closure each way is its ask or its answer. No timer ran, and no term was flooded.

So using the answers cluster by cluster would bring some closures in sooner, and still miss the 30 s. It was not built. Only agreeing a whole stretch in one letter would make the
time follow the map, and that is a new design: each closure is gated by itself, and each end keeps its own force.

**Test.** `test_the_letters_after_a_time_apart_follow_the_map_and_not_that_time` in `tests/engines/clustered/fleet/test_settled.py`, an expected failure.
