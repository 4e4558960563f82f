# A newcomer with a used id and a slow clock stalled the running vehicle

**Found by** the model that decided [who keeps an id](../who-keeps-an-id.md), as what it had left.

**Cause.** By the clocks the newcomer is the first drive. It sees that its clock is wrong, and renounces its log within a second or two. But the running vehicle had already given up its own, which only a restart undoes.

**Fix.** If the rival began before most of the fleet did, a robot that has lost its id stays in doubt for 5 s. It takes posts meanwhile, and answers without its log. No verdict has changed.

**Options that lost,** by reasoning. A log could count from its companions' clocks, but then one fast clock would demote a true first drive. The engine could restart itself, but its client would have been refused by then.

**Left.** If only a courier has met both, nobody renounces. I called that undecidable, but [the courier can tell](bug-courier-brings-a-slow-clock.md).

**Test.** `test_nor_does_a_wrong_clock_stop_the_running_vehicle_meanwhile`. **Cost.** A true second drive may be acknowledged for 5 s longer, all of which `rename` keeps.
