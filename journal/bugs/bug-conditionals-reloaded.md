# 3,600 closures a minute among three robots missed the 30 s (fixed in part)

**Found by** the tester of the core under faults, a model. Its robots were not settled after 60 s, with no fault.

**What they waited for.** Their own CPU. Half the closures were promoted, so nearly every pose was a pin. At rest, every step in which an answer changed a force made each conditional near it again, to see
whether it had moved: 14,000 times, for 2,200 conditionals.

**Fix.** While a robot is agreeing closures it leaves its conditionals alone, and looks at them once in the step after the last. It is not done before that.

**Cost.** Peers have the older conditionals a little longer. In virtual time the three robots' CPU after the last measurement fell from 91 to 33 s.

**What is left.** The tester's own case, whose clients query all the time, still missed on real processes on a busy machine, and a query timed out. An answer makes every stale conditional again on a copy of the path, at 6 ms
each, and keeps none. Leaving them stale would make its means disagree with its evidence. `test_nor_for_every_query_meanwhile` is expected to fail.

**Test.** `test_conditionals_are_not_made_again_for_every_round_of_a_crowd`: 553 times for 474 pins, and 892 before.
