# A sum outruns the conditional of the pin that opens its path

**Found by** a tester, a model. A contact ended after an increment of a sum, and the peer said "settled" with a tag 75 mm from the batch solution.

**Cause.** A pin that opens summed path has a conditional, which the next piece changes if the pin's hold has not faded by then. It was taken to stand however far the path grew.
So a peer that got the next term first used it beside the old conditional, and all that hung from the pin turned with the difference.

**Fix.** Where raw path comes before the pin, its conditional now names the step that would outdate it, as any other pin's does. The owner leaves that step raw.

**Cost.** The piece after that step opens summed path in its turn. So each piece costs a raw step and two conditionals, until one is long enough for the hold to fade.
At 20 poses a second in 2D that is the first. At 3 poses a second, or if measurements pause every second, it may be none. `test_nor_does_it_leave_records` shows that, as an expected failure.

**A wrong guess.** We tried to spare the pins whose two sides share a frame's worth of tags, since the tags then tie them too. With pauses every few seconds, 5 of 16 runs were still 11 to 21 mm off.

**Still open.** The first pose of a run is such a pin too. If measurements pause in the first seconds, and a contact ends just after the next term, a peer is 10 to 48 mm off, in about one run of `halting` in ten.
The same rule mends it, but then even an unbroken 3D drive pays the cost above. We also tried it only where the first pose's correlation with the end of the path is over 0.05 ([the patch](../first-pin.patch)).
That passed `halting-gaps-13`, the run of 48 mm (`halting lossy 501`) and 19 fresh runs. It did not land, since its raw step breaks the bound on raw pieces in `test_restarts_out_of_range_leave_only_lone_steps`, and the frozen schedules were not run with it.
A full fix needs an increment that can name a record as a need, so that it waits for the conditional. That would also remove the cost.

**Tests.** The trials `bare` and `halting-gaps-5` of `test_ended_contacts.py`. `halting-gaps-13` is the open part.
