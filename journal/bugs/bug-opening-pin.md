# A sum outruns the conditional of the pin that opens its path

**Found by** a tester, a model. A contact ended after an increment of a sum, and the peer said "settled" with a tag 75 mm from the batch solution.

**Cause.** A pin that opens summed path has a conditional, which the next piece changes if the pin's hold has not faded by then. It was taken to stand however far the path grew.
So a peer that got the next term first used it beside the old conditional, and all that hung from the pin turned with the difference.

**Fix.** Where raw path comes before the pin, its conditional now names the step that would outdate it, as any other pin's does. The owner leaves that step raw.

**Cost.** The piece after that step opens summed path in its turn. So each piece costs a raw step and two conditionals, until one is long enough for the hold to fade.
At 20 poses a second in 2D that is the first. At 3 poses a second, or if measurements pause every second, it may be none. `test_nor_does_it_leave_records` shows that, as an expected failure.

**A wrong guess.** We tried to spare the pins whose two sides share a frame's worth of tags, since the tags then tie them too. With pauses every few seconds, 5 of 16 runs were still 11 to 21 mm off.

**The first pose of a run** is such a pin too. If measurements paused in the first seconds, and a contact ended just after the next term, a peer was 10 to 48 mm off, in about one run of `halting` in ten.

| when later path outdates that pin | result |
| --- | --- |
| always | Exact, but even an unbroken 3D drive pays the cost above |
| where its correlation with the path's end is over 0.05 | It passed `halting-gaps-13` and 20 other runs. But it left a raw step in `demo`, for a turn of about 0.13 mrad, and so broke a bound on raw pieces |
| let an increment name a record as a need | Not built. It would remove the cost too, but changes the format of every sum |
| **where the path's end can turn it by 0.5 mrad a sigma** | It passes `halting-gaps-13`, and the bound. The two runs that were 14 and 48 mm off had 1.5 and 4.2 mrad |

Of 52 first pieces in 14 frozen schedules, three had more than that, and all three were of the usual length. So the bug needed no pause, only few tags at the start. Each such drive now costs a raw step and two conditionals.
At first that step began the chain above: at 5 poses a second the next nine pieces each left one too, and a rejoin took 7.5 kB in place of 4.7. So the pin after that one step has the same limit as the first.
In schedule 5173 the step, left for a turn of 0.9 mrad, brought back the [low protection level](bug-level-a-little-low.md), which is open.
For a while the limit was 1 mrad where no pause had ended the piece. It had no derivation, and was chosen so that this schedule would pass, so a checker refused it.
The limit is now 0.5 mrad for every drive, as `test_no_first_pin_stands` checks. The schedule passes by its timing, and the low level is still open.
A smaller turn still goes unstated, and would show on a lever of some tens of metres. None of 20 fresh runs of the detector showed it.

**Tests.** The trials `bare` and `halting-gaps-5` of `test_ended_contacts.py`. `halting-gaps-13` is of the first pose.
